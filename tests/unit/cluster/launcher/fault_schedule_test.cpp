#include "cluster/launcher/fault_schedule.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

std::vector<NodeSpec> make_one_node_per_role() {
  std::vector<NodeSpec> nodes;
  for (const std::string_view name : kRoleNames)
    nodes.push_back({fmt::format("{}-0", name), static_cast<Role>(nodes.size())});
  return nodes;
}

FaultSchedule schedule_fault(const FaultEvent& event) {
  return {FaultConfig{.events = {event}}, make_one_node_per_role()};
}

TEST(FaultSchedule, FiresOnceAfterProgressTapeTimeAndDelay) {
  FaultSchedule schedule = schedule_fault({FaultAction::kPause, "engine", 0.5, 100, 20});
  EXPECT_TRUE(schedule.take_due_faults(0.4, 100, 0).empty());
  EXPECT_TRUE(schedule.take_due_faults(0.5, 99, 500).empty());
  EXPECT_TRUE(schedule.take_due_faults(0.5, 100, 1000).empty());
  EXPECT_TRUE(schedule.take_due_faults(0.9, 900, 1019).empty());
  const std::vector<InjectFault> faults = schedule.take_due_faults(0.9, 900, 1020);
  ASSERT_EQ(faults.size(), 1U);
  EXPECT_EQ(make_one_node_per_role()[faults[0].node_index].name, "engine-0");
  EXPECT_EQ(faults[0].action, FaultAction::kPause);
  EXPECT_TRUE(schedule.take_due_faults(1, 1000, 2000).empty());
}

TEST(FaultSchedule, RefusesAnUnknownNodeAndAnActionForAnotherRole) {
  EXPECT_THROW(schedule_fault({FaultAction::kKill, "engine-1"}), InputError);
  EXPECT_THROW(schedule_fault({FaultAction::kWipeDisk, "engine-0"}), InputError);
  EXPECT_THROW(schedule_fault({FaultAction::kKillWorker, "journal"}), InputError);
}

TEST(FaultSchedule, RandomEventsOmitARoleThatTheClusterLacks) {
  std::vector<NodeSpec> nodes = make_one_node_per_role();
  std::erase_if(nodes, [](const NodeSpec& node) { return node.role == Role::kHost; });
  FaultSchedule schedule({.random_events = 200}, nodes);
  EXPECT_TRUE(schedule.take_due_faults(1, 0, 0).empty());
  EXPECT_EQ(schedule.take_due_faults(1, 0, kSecond).size(), 200U);
}

TEST(FaultSchedule, RandomEventsLoseOnlyOneDisk) {
  FaultSchedule schedule({.random_events = 200}, make_one_node_per_role());
  EXPECT_TRUE(schedule.take_due_faults(1, 0, 0).empty());
  const std::vector<InjectFault> faults = schedule.take_due_faults(1, 0, kSecond);
  EXPECT_EQ(faults.size(), 200U);
  EXPECT_EQ(std::ranges::count(faults, FaultAction::kWipeDisk, &InjectFault::action) +
                std::ranges::count(faults, FaultAction::kRollBackDisk, &InjectFault::action),
            1);
}

}  // namespace
}  // namespace lomond
