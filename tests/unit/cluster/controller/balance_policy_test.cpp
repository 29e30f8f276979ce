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

  // Of the first session.
  MachineIndex find_target() const {
    ConfigurationDraft draft(setup, view, configuration);
    BalancePolicy().balance_sessions(draft);
    return draft.moves.empty() ? kNoMachine : draft.nodes[draft.moves.front().successor].machine;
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
