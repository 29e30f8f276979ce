// Which machine the balancer chooses when the machines' journal groups differ.
#include "cluster/controller/balance_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// Machine n has the host of strategy n. Machines 0 to 8 also have replica n.
class BalancePolicyTest : public testing::Test {
 protected:
  static constexpr MachineIndex kMachineCount = 10;
  static constexpr MachineIndex kMachineWithoutReplica = 9;

  BalancePolicyTest() {
    for (MachineIndex machine = 0; machine < kMachineWithoutReplica; ++machine)
      add_node({.role = Role::kJournal}, machine);
    add_node({.role = Role::kCoordinator}, kMachineWithoutReplica);
    for (MachineIndex machine = 0; machine < kMachineCount; ++machine) {
      setup.machines.push_back({.roles = {Role::kJournal, Role::kHost}});
      add_node({.role = Role::kHost, .path = SessionPath::kSim, .sessions = {{SessionPath::kSim, machine}}}, machine);
    }
    configuration.machines.assign(kMachineCount, {.incarnation = 1});
    view.machines.assign(kMachineCount, {.incarnation = 1});
    for (MachineIndex machine = 0; machine < kMachineWithoutReplica; ++machine) set_load(machine, 1, 2e-3);
    set_load(0, 1000, 2.8e-3);
  }

  void add_node(NodeSpec spec, MachineIndex machine) {
    setup.topology.push_back(std::move(spec));
    configuration.nodes.push_back({machine});
  }

  void set_load(MachineIndex machine, double step_count, double latency) {
    const double time = step_count * latency;
    view.machines[machine].health.session_loads = {{{SessionPath::kSim, machine}, step_count, 0, time, time, 0, time}};
    view.machines[machine].health.quorum_latency = latency;
  }

  ConfigurationDraft balance_sessions() const {
    ConfigurationDraft draft(setup, view, configuration);
    BalancePolicy().balance_sessions(draft);
    return draft;
  }

  MachineIndex find_target(std::uint32_t strategy_index = 0) const {
    const ConfigurationDraft draft = balance_sessions();
    for (const SessionMove& move : draft.moves) {
      if (draft.get_spec(move.successor).sessions.front().strategy_index == strategy_index)
        return draft.nodes[move.successor].machine;
    }
    return kNoMachine;
  }

  LaunchSetup setup;
  ClusterView view;
  Configuration configuration;
};

TEST_F(BalancePolicyTest, AvoidsThePeersOfAnotherSlowSession) {
  set_load(4, 1, 1.6e-3);
  set_load(7, 1, 1.8e-3);
  EXPECT_EQ(find_target(), 4);
  set_load(3, 1000, 2.3e-3);
  EXPECT_EQ(find_target(), 7);
}

TEST_F(BalancePolicyTest, MovesALighterSessionOffAPeerOfTheSlowest) {
  set_load(0, 1000, 2e-3);
  set_load(1, 500, 2e-3);
  EXPECT_EQ(find_target(0), kNoMachine);
  EXPECT_GE(find_target(1), kGroupSize);
  EXPECT_LT(find_target(1), kMachineWithoutReplica);
}

TEST_F(BalancePolicyTest, EvictsToTheMachineWhereTheSessionAddsTheFewestRounds) {
  set_load(0, 1000, 2e-3);
  set_load(1, 500, 2e-3);
  set_load(7, 400, 2e-3);
  EXPECT_EQ(find_target(1), 7);
  // That machine would now end too near to the slowest.
  set_load(7, 880, 2e-3);
  EXPECT_NE(find_target(1), 7);
  EXPECT_NE(find_target(1), kNoMachine);
}

TEST_F(BalancePolicyTest, EvictsBothPathsOfAStrategyToOneMachine) {
  set_load(0, 1000, 2e-3);
  view.machines[1].health.session_loads.clear();
  setup.topology[kMachineWithoutReplica + 1].sessions.push_back({SessionPath::kSim, 20});
  add_node({.role = Role::kHost, .path = SessionPath::kLive, .sessions = {{SessionPath::kLive, 20}}}, 0);
  for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim})
    view.machines[0].health.session_loads.push_back({{path, 20}, 300, 0, 0.6, 0.6, 0, 0.6});
  const ConfigurationDraft draft = balance_sessions();
  ASSERT_EQ(draft.moves.size(), 2U);
  EXPECT_EQ(draft.nodes[draft.moves[0].successor].machine, draft.nodes[draft.moves[1].successor].machine);
}

TEST_F(BalancePolicyTest, VacatesTheFastestMachineForTheSlowestSession) {
  set_load(4, 500, 1.2e-3);
  EXPECT_EQ(find_target(0), 4);
  EXPECT_NE(find_target(4), kNoMachine);
}

TEST_F(BalancePolicyTest, JudgesAMachineWithoutSessionsByItsFlushes) {
  for (const MachineIndex idle_machine : {4U, 7U}) view.machines[idle_machine].health = {};
  for (const MachineIndex fastest_machine : {4U, 7U}) {
    for (MachineIndex machine = 0; machine < kMachineWithoutReplica; ++machine)
      view.machines[machine].health.flush_latency = machine == fastest_machine ? 100e-6 : 200e-6;
    EXPECT_EQ(find_target(), fastest_machine);
  }
}

TEST_F(BalancePolicyTest, AvoidsAMachineThatOnlyAnotherRunKeepsBusy) {
  for (MachineIndex machine = 1; machine < kMachineCount; ++machine)
    view.machines[machine].health = {.load = {.idle_share = 0.1, .probe_time = 1}, .other_load = 100};
  set_load(kMachineWithoutReplica, 1000, 1.4e-3);
  set_load(0, 1000, 6e-3);
  view.machines[5].health.load.idle_share = 0.9;
  configuration.machines[kMachineWithoutReplica].exclusion = Exclusion::kFaulty;
  EXPECT_EQ(find_target(), 5);
}

TEST_F(BalancePolicyTest, RunOnAPartOfTheClusterMovesSessionsOnlyToIdleMachines) {
  setup.settings.min_target_idle_share = 0.5;
  for (MachineView& machine : view.machines) machine.health.load.idle_share = 0.4;
  EXPECT_EQ(find_target(), kNoMachine);
  view.machines[5].health.load.idle_share = 0.6;
  EXPECT_EQ(find_target(), 5);
}

TEST_F(BalancePolicyTest, TakesNoWaitForOtherSessionsForComputation) {
  set_load(0, 1000, 6e-3);
  view.machines[0].health.quorum_latency = 2e-3;
  EXPECT_NE(find_target(), kNoMachine);
}

TEST_F(BalancePolicyTest, PrefersAMachineWithAReplicaToAnEmptyOneWithout) {
  EXPECT_LT(find_target(), kMachineWithoutReplica);
}

}  // namespace
}  // namespace lomond
