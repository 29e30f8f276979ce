// What leaves a machine that falls behind in a run with predictors.
#include "cluster/controller/offload_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// Machine n has a `sim` host and a `replay` host with the strategies 4n to 4n + 3. Machine 0 is saturated and behind.
class OffloadPolicyTest : public testing::Test {
 protected:
  static constexpr MachineIndex kMachineCount = 8;
  static constexpr std::uint32_t kHostSessionCount = 4;

  using Placement = std::map<std::string, MachineIndex>;

  OffloadPolicyTest() {
    setup.has_predictors = true;
    setup.topology.push_back({.role = Role::kCoordinator});
    configuration.nodes.push_back({0});
    configuration.machines.assign(kMachineCount, {.incarnation = 1});
    view.machines.assign(kMachineCount, {.incarnation = 1});
    for (MachineIndex machine = 0; machine < kMachineCount; ++machine) {
      setup.machines.push_back({.roles = {Role::kHost}});
      for (const SessionPath path : {SessionPath::kSim, SessionPath::kReplay}) add_host(machine, path);
      MachineHealth& health = get_health(machine);
      health.quorum_latency = 3e-3;
      health.slowest_position = machine == 0 ? 40 : 100;
      health.load.idle_share = 0.1 * machine;
      for (std::uint32_t offset = 0; offset < kHostSessionCount; ++offset) {
        health.session_loads.push_back({.session = {SessionPath::kSim, kHostSessionCount * machine + offset},
                                        .step_count = 2,
                                        .cpu_time = 1e-3 * offset,
                                        .total_time = machine == 0 ? 0.25 : 0.1,
                                        .remaining_share = 0.9});
      }
    }
  }

  void add_host(MachineIndex machine, SessionPath path) {
    NodeSpec& host = setup.topology.emplace_back(NodeSpec{.role = Role::kHost, .path = path});
    for (std::uint32_t offset = 0; offset < kHostSessionCount; ++offset)
      host.sessions.push_back({path, kHostSessionCount * machine + offset});
    configuration.nodes.push_back({machine});
  }

  MachineHealth& get_health(MachineIndex machine) { return view.machines[machine].health; }

  // Returns the machines of the sessions that get a new host within `duration`.
  Placement run_policy(Duration duration = 15 * kSecond) {
    OffloadPolicy policy;
    Configuration current = configuration;
    for (view.now = 0; view.now < duration; view.now += kLoadPeriod) {
      for (MachineView& machine : view.machines) machine.report_time = view.now;
      ConfigurationDraft draft(setup, view, current);
      policy.offload_machines(draft);
      current = static_cast<const Configuration&>(draft);
    }
    Placement placement;
    for (NodeIndex index = setup.topology.size(); index < current.nodes.size(); ++index) {
      for (const auto [path, strategy_index] : current.get_spec(setup, index).sessions)
        placement[fmt::format("{}/{}", get_name(path), strategy_index)] = current.nodes[index].machine;
    }
    return placement;
  }

  LaunchSetup setup;
  ClusterView view;
  Configuration configuration;
};

TEST_F(OffloadPolicyTest, MovesTheBusierHalfAndTheReplaysToTheLeastBusyMachines) {
  EXPECT_EQ(
      run_policy(),
      (Placement{{"sim/2", 7}, {"sim/3", 7}, {"replay/0", 6}, {"replay/1", 5}, {"replay/2", 6}, {"replay/3", 5}}));
}

TEST_F(OffloadPolicyTest, LeavesOnlyTheSessionThatWaitsForCommits) {
  get_health(0).session_loads[3].step_count = 50;
  get_health(0).load.idle_share = 0.5;
  Placement placement = run_policy();
  std::erase_if(placement, [](const auto& entry) { return entry.first.starts_with("replay"); });
  EXPECT_EQ(placement, (Placement{{"sim/0", 7}, {"sim/1", 6}, {"sim/2", 7}}));
}

TEST_F(OffloadPolicyTest, AvoidsTargetsThatAreBehindOrServeASlowSession) {
  get_health(7).slowest_position = 80;
  view.machines[6].must_pace_books = true;
  get_health(5).session_loads[0].step_count = 50;
  EXPECT_EQ(run_policy().at("sim/3"), 4U);
}

TEST_F(OffloadPolicyTest, AvoidsTheMachineOfAWideStrategy) {
  setup.topology.back().reserves_machine = true;
  EXPECT_EQ(run_policy().at("sim/3"), 6U);
}

TEST_F(OffloadPolicyTest, TakesTheMachineThatIsFurthestAheadIfAllAreSaturated) {
  for (MachineView& machine : view.machines) machine.health.load.idle_share = 0.05;
  get_health(3).slowest_position = 130;
  EXPECT_EQ(run_policy().at("sim/3"), 3U);
}

TEST_F(OffloadPolicyTest, IgnoresASaturatedMachineThatEndsLongBeforeTheLast) {
  get_health(7).session_loads[0].total_time = 0.5;
  EXPECT_EQ(run_policy(), Placement());
}

TEST_F(OffloadPolicyTest, IgnoresAShortLag) { EXPECT_EQ(run_policy(4 * kSecond), Placement()); }

TEST_F(OffloadPolicyTest, IgnoresAMachineThatWaitsForAnother) {
  get_health(0).load.idle_share = 0.6;
  EXPECT_EQ(run_policy(), Placement());
}

TEST_F(OffloadPolicyTest, IgnoresAMachineThatIsCatchingUp) {
  for (SessionLoad& load : get_health(0).session_loads) load.total_time = 0.1;
  EXPECT_EQ(run_policy(), Placement());
}

TEST_F(OffloadPolicyTest, MovesNothingLateInTheDay) {
  for (SessionLoad& load : get_health(0).session_loads) load.remaining_share = 0.4;
  EXPECT_EQ(run_policy(), Placement());
}

TEST_F(OffloadPolicyTest, MovesNothingWithoutPredictors) {
  setup.has_predictors = false;
  EXPECT_EQ(run_policy(), Placement());
}

}  // namespace
}  // namespace lomond
