#include "cluster/placement/placement.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

namespace lomond {
namespace {

class PlacementTest : public testing::Test {
 protected:
  PlacementTest() {
    RunRecord record{.kind = RunKind::kServe};
    record.spec.cluster = {.engines = 4, .gateways = 1, .journal_groups = 3};
    topology = build_topology(record);
    machines.back().is_spare = true;
    place_all_nodes();
  }

  void place_all_nodes() {
    placement.assign(topology.size(), kNoMachine);
    std::vector<NodeIndex> nodes(topology.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    place_nodes(topology, machines, placement, nodes);
  }

  std::vector<NodeSpec> topology;
  std::vector<MachineSpec> machines{
      5, {.roles = {Role::kJournal, Role::kCoordinator, Role::kSequencer, Role::kEngine, Role::kGateway}}};
  std::vector<MachineIndex> placement;
};

TEST_F(PlacementTest, BalancesNodesAndSeparatesReplicas) {
  for (MachineIndex machine = 0; machine < 4; ++machine) EXPECT_EQ(std::ranges::count(placement, machine), 4);
  for (auto group = placement.begin(); group != placement.begin() + 9; group += 3)
    EXPECT_EQ(std::set(group, group + 3).size(), 3U);
}

TEST_F(PlacementTest, MovesAReplicaToAZoneWithoutAPeer) {
  for (MachineSpec& machine : machines) machine.zone = "east";
  placement = {0, 1, 2};
  topology.resize(placement.size());
  const std::vector<bool> is_excluded{true, false, false, false, false};
  const std::vector<double> loads = sum_loads(topology, placement, machines.size());
  EXPECT_EQ(find_replica_machine(machines, is_excluded, loads, {placement[1], placement[2]}, false), 4U);  // The spare.
  machines[3].zone = "west";
  EXPECT_EQ(find_replica_machine(machines, is_excluded, loads, {placement[1], placement[2]}, false), 3U);
}

TEST_F(PlacementTest, RefusesTwoReplicasOnOneMachine) {
  machines.resize(2);
  EXPECT_THROW(place_all_nodes(), Error);
}

TEST_F(PlacementTest, SeparatesReplicasByAddress) {
  for (const MachineIndex machine : {0U, 1U, 2U}) machines[machine].shared_address = 1;
  place_all_nodes();
  for (NodeIndex replica = 0; replica < 9; ++replica)
    EXPECT_FALSE(is_same_machine(machines, placement[replica], placement[get_peers(replica)[0]])) << replica;
}

}  // namespace
}  // namespace lomond
