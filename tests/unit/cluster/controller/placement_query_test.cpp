// When a launch may start without some machines, and which number it takes.
#include "cluster/controller/placement_query.h"

#include <gtest/gtest.h>

#include <set>

namespace lomond {
namespace {

// Of eight machines, the first six have one replica each.
PlacementQuery make_query(const std::set<MachineIndex>& missing_machines) {
  PlacementQuery query{{get_first_assignment(1), StoredPlacement{.machines = {0, 1, 2, 3, 4, 5}}}};
  for (MachineIndex machine = 0; machine < 8; ++machine) {
    query.answers.emplace_back();
    if (!missing_machines.contains(machine)) query.answers.back() = StoredLaunch{.last_number = 1};
  }
  return query;
}

TEST(PlacementQueryTest, AbandonsHalfOfTheDisksIfMostMachinesAnswer) {
  EXPECT_TRUE(make_query({0, 1, 3}).can_abandon_missing_disks(false));
  EXPECT_FALSE(make_query({0, 1, 3, 7}).can_abandon_missing_disks(false));
  EXPECT_FALSE(make_query({0, 1, 3, 7}).can_abandon_missing_disks(true));
}

TEST(PlacementQueryTest, OnlyARelaunchAbandonsMostDisks) {
  PlacementQuery query = make_query({0, 1, 3, 4});
  query.answers.emplace_back(StoredLaunch{.last_number = 1});
  EXPECT_FALSE(query.can_abandon_missing_disks(false));
  EXPECT_TRUE(query.can_abandon_missing_disks(true));
}

TEST(PlacementQueryTest, FindsAGroupWithoutASurvivor) {
  EXPECT_TRUE(make_query({0, 1, 3, 4}).has_survivors_with_files());
  EXPECT_FALSE(make_query({3, 4, 5}).has_survivors_with_files());
}

TEST(PlacementQueryTest, MajoritiesOfReplicasAndOfMachinesChooseDifferentNumbers) {
  std::set<LaunchNumber> numbers;
  for (LaunchNumber last = 1; last < 100; ++last) numbers.insert(make_query({6, 7}).choose_launch_number(last, true));
  for (LaunchNumber last = 1; last < 100; ++last) {
    const LaunchNumber number = make_query({0, 1, 3}).choose_launch_number(last, true);
    EXPECT_GT(number, last);
    EXPECT_FALSE(numbers.contains(number)) << number;
  }
}

}  // namespace
}  // namespace lomond
