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
    configuration.machines.resize(view.machines.size());
    policy.update_pace(setup, configuration, view);
    return view.ahead_position;
  }

  LaunchSetup setup;
  Configuration configuration;
  ClusterView view;
  PacePolicy policy;
};

TEST(PacePolicyTest, LeadCoversTheDelayOfTheReports) {
  PacedLaunch launch;
  launch.report_positions({100, 500, std::nullopt});
  EXPECT_DOUBLE_EQ(launch.report_positions({100, 500, std::nullopt}), 112);
  EXPECT_DOUBLE_EQ(launch.report_positions({120, 500, std::nullopt}), 134 + 80);
}

TEST(PacePolicyTest, PacesTheGroupsOfSlowSessionsThatWaitForCommits) {
  PacedLaunch launch;
  for (MachineIndex machine = 0; machine < 9; ++machine) {
    launch.setup.topology.push_back({.role = Role::kJournal});
    launch.configuration.nodes.push_back({machine});
  }
  launch.report_positions({100, 500, 500, 100, 500, 500, 500, 500, 500});
  for (const auto& [machine, step_count] : {std::pair(0, 10), {3, 900}, {6, 900}}) {
    MachineHealth& health = launch.view.machines[machine].health;
    health.quorum_latency = 1e-3;
    health.session_loads = {{.step_count = static_cast<double>(step_count), .total_time = 1}};
  }
  for (MachineView& machine : launch.view.machines) machine.report_time += kSecond;
  launch.report_positions({});
  for (MachineIndex machine = 0; machine < 9; ++machine)
    EXPECT_EQ(launch.view.machines[machine].must_pace_books, machine / 3 == 1) << machine;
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
