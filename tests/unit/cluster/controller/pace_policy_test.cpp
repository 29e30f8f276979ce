#include "cluster/controller/pace_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

struct PacedLaunch {
  // Each position is that of one machine, which reports it a second after the previous call.
  double report_positions(const std::vector<std::optional<double>>& positions) {
    view.now += kSecond;
    view.machines.resize(std::max(view.machines.size(), positions.size()));
    for (std::size_t index = 0; index < positions.size(); ++index)
      view.machines[index] = {
          .incarnation = 1, .health = {.slowest_position = positions[index]}, .report_time = view.now};
    policy.update_positions(setup, view);
    return view.ahead_position;
  }

  LaunchSetup setup;
  ClusterView view;
  PacePolicy policy;
};

TEST(PacePolicyTest, LeadCoversTheDelayOfTheReports) {
  PacedLaunch launch;
  launch.report_positions({100, 500, std::nullopt});
  EXPECT_DOUBLE_EQ(launch.report_positions({100, 500, std::nullopt}), 112);
  EXPECT_DOUBLE_EQ(launch.report_positions({120, 500, std::nullopt}), 134 + 80);
}

TEST(PacePolicyTest, SilentMachineSetsNoPace) {
  PacedLaunch launch;
  launch.report_positions({500, 100});
  EXPECT_GT(launch.report_positions({500}), 500);
}

TEST(PacePolicyTest, NoSessionIsAheadWithoutPositionsOrWithACommonWindow) {
  EXPECT_EQ(PacedLaunch().report_positions({std::nullopt}), 0);
  EXPECT_EQ(PacedLaunch{.setup = {.has_virtual_clock = false}}.report_positions({1, 500}), 0);
  EXPECT_EQ(PacedLaunch{.setup = {.has_multicast_feed = true}}.report_positions({1, 500}), 0);
}

}  // namespace
}  // namespace lomond
