#include "cluster/placement/placement.h"

#include <gtest/gtest.h>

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
    place_nodes(topology, machines, is_lost, placement);
  }

  std::vector<NodeSpec> topology;
  std::vector<MachineSpec> machines{
      5, {.roles = {Role::kJournal, Role::kCoordinator, Role::kSequencer, Role::kEngine, Role::kGateway}}};
  std::vector<bool> is_lost = std::vector<bool>(5);
  std::vector<MachineIndex> placement;
};

TEST_F(PlacementTest, BalancesNodesAndSeparatesReplicas) {
  for (MachineIndex machine = 0; machine < 4; ++machine) EXPECT_EQ(std::ranges::count(placement, machine), 4);
  for (auto group = placement.begin(); group != placement.begin() + 9; group += 3)
    EXPECT_EQ(std::set(group, group + 3).size(), 3U);
}

TEST_F(PlacementTest, MovesOnlyTheNodesOfALostMachineToTheSpare) {
  std::vector<MachineIndex> expected = placement;
  std::ranges::replace(expected, 1U, 4U);
  is_lost[1] = true;
  EXPECT_EQ(place_nodes(topology, machines, is_lost, placement).size(), 4U);
  EXPECT_EQ(placement, expected);
}

TEST_F(PlacementTest, RefusesTwoReplicasOnOneMachine) {
  is_lost = {true, true, true, false, false};
  EXPECT_THROW(place_nodes(topology, machines, is_lost, placement), Error);
}

TEST_F(PlacementTest, SeparatesReplicasByAddress) {
  for (const MachineIndex machine : {0U, 1U, 2U}) machines[machine].shared_address = 1;
  placement.clear();
  place_nodes(topology, machines, is_lost, placement);
  for (NodeIndex replica = 0; replica < 9; ++replica)
    EXPECT_FALSE(is_same_machine(machines, placement[replica], placement[get_peers(replica)[0]])) << replica;
}

}  // namespace
}  // namespace lomond
