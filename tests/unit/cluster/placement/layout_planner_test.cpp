#include "cluster/placement/layout_planner.h"

#include <gtest/gtest.h>

#include <set>

namespace lomond {
namespace {

class LayoutPlannerTest : public testing::Test {
 protected:
  static constexpr MachineIndex kFirstWorker = 4;

  LayoutPlannerTest() {
    add_machines(1, {Role::kSequencer, Role::kCoordinator});
    add_machines(3, {Role::kJournal});
  }

  void add_machines(std::size_t count, const std::vector<Role>& roles, std::uint32_t core_count = 1) {
    cluster.machines.insert(cluster.machines.end(), count, {.roles = roles, .core_count = core_count});
  }

  void add_workers(std::size_t count, std::uint32_t core_count = 1) {
    add_machines(count, {Role::kEngine, Role::kGateway, Role::kHost}, core_count);
  }

  // Adds an instrument in a partition of its own, and strategies that trade only it.
  void add_instrument(double message_share, std::size_t strategy_count) {
    const auto partition = static_cast<PartitionId>(profile.size() + 1);
    const std::string symbol = fmt::format("S{}", partition);
    profile[symbol] = {partition, message_share};
    StrategySpec strategy;
    strategy.sim.strategy.symbols = {false, {Symbol(symbol)}};
    spec.strategies.insert(spec.strategies.end(), strategy_count, strategy);
  }

  void plan_nodes() { layout = plan_layout(spec, RunKind::kParity, cluster, profile); }

  std::size_t count_live_sessions(MachineIndex machine) const {
    std::size_t count = 0;
    for (NodeIndex index = 0; index < layout.topology.size(); ++index) {
      const NodeSpec& node = layout.topology[index];
      if (node.holds_window && layout.placement[index] == machine) count += node.sessions.size();
    }
    return count;
  }

  void check_local_gateways() const {
    std::size_t session_count = 0;
    for (NodeIndex index = 0; index < layout.topology.size(); ++index) {
      const NodeSpec& node = layout.topology[index];
      if (!node.holds_window) continue;
      EXPECT_FALSE(node.sessions.empty() || node.gateway_indices.empty()) << node.name;
      session_count += node.sessions.size();
      for (const std::uint32_t gateway : node.gateway_indices)
        EXPECT_EQ(layout.placement[get_node_index(spec.cluster, Role::kGateway, gateway)], layout.placement[index]);
    }
    EXPECT_EQ(session_count, spec.strategies.size());
  }

  ClusterFile cluster{.is_unicast = true};
  TapeProfile profile;
  RunSpec spec;
  NodePlan layout;
};

TEST_F(LayoutPlannerTest, GivesEachHostTheStrategiesOfOneInstrument) {
  add_workers(4);
  for (int index = 0; index < 4; ++index) add_instrument(0.25, 6);
  plan_nodes();
  EXPECT_EQ(spec.cluster.hosts, 4U);
  for (std::size_t index = 0; index < spec.strategies.size(); ++index)
    EXPECT_EQ(spec.strategies[index].host_index, spec.strategies[index / 6 * 6].host_index);
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, GivesEachHostOneJournalGroupUnlessThereAreMoreGroups) {
  add_instrument(1, 12);
  for (std::size_t index = 0; index < spec.strategies.size(); ++index)
    spec.strategies[index].live.strategy.name = fmt::format("{:02}", index);
  const auto list_groups = [this](std::uint32_t host_count, std::uint32_t group_count) {
    spec.cluster = {.hosts = host_count, .journal_groups = group_count};
    assign_journal_groups(spec);
    std::string groups;
    for (const GroupAssignment& assignment : spec.cluster.journal_assignments)
      groups += std::to_string(assignment.group_index);
    return groups;
  };
  EXPECT_EQ(list_groups(3, 2), "010010010010");
  EXPECT_EQ(list_groups(2, 3), "012101210121");
  EXPECT_EQ(list_groups(1, 4), "012301230123");
}

TEST_F(LayoutPlannerTest, DividesSessionsInProportionToCores) {
  add_workers(1, 4);
  add_workers(1, 12);
  add_instrument(0.001, 80);
  plan_nodes();
  EXPECT_EQ(count_live_sessions(kFirstWorker), 80U / 4);
  EXPECT_EQ(spec.cluster.gateways, 4U);
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, GivesThePreviousNightsBusiestStrategiesAMachineAndAnEngineEach) {
  add_workers(4);
  add_instrument(0.01, 22);
  for (StrategySpec& strategy : spec.strategies) strategy.previous_step_count = 100;
  for (const int index : {7, 15}) spec.strategies[index].previous_step_count = 5'000;
  spec.cluster.engines = 2;
  plan_nodes();
  std::set<MachineIndex> engine_machines;
  for (const int index : {0, 1})
    engine_machines.insert(layout.placement[get_node_index(spec.cluster, Role::kEngine, index)]);
  for (const int index : {7, 15}) {
    const MachineIndex machine =
        layout.placement[get_node_index(spec.cluster, Role::kHost, spec.strategies[index].host_index.value_or(0))];
    EXPECT_EQ(count_live_sessions(machine), 1U);
    EXPECT_EQ(engine_machines.erase(machine), 1U);
  }
}

TEST_F(LayoutPlannerTest, ReservesMachinesForTheJournalAndTheSequencerIfNoRolesAreGiven) {
  add_instrument(0.01, 260);
  for (const auto& [machine_count, host_count] : {std::pair(4, 4U), {36, 36U - 9 - 1}}) {
    cluster.machines.clear();
    spec.cluster = {};
    add_machines(machine_count,
                 {Role::kJournal, Role::kCoordinator, Role::kSequencer, Role::kEngine, Role::kGateway, Role::kHost});
    plan_nodes();
    EXPECT_EQ(spec.cluster.hosts, host_count);
    check_local_gateways();
  }
}

TEST_F(LayoutPlannerTest, SpreadsEachFamilyOverTheHosts) {
  for (int index = 0; index < 2; ++index) add_instrument(0.01, 4);
  for (StrategySpec& strategy : std::span(spec.strategies).first(4)) strategy.sim.strategy.build = "quoter";
  const auto hosts = LoadModel(spec.strategies, profile).assign_strategies(std::vector<HostCapacity>(2), false);
  EXPECT_EQ(std::ranges::count(std::span(hosts).first(4), 0U), 2);
}

TEST_F(LayoutPlannerTest, KeepsExplicitCounts) {
  add_workers(2);
  add_instrument(1, 6);
  spec.cluster = {.engines = 7, .gateways = 6, .hosts = 5, .journal_groups = 2};
  plan_nodes();
  EXPECT_EQ(layout.topology.size(), 7U + 6 + 4 * 5 + 3 * 2 + 2);
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, MovesAGatewayWithItsHost) {
  add_workers(5);
  for (int index = 0; index < 5; ++index) add_instrument(0.2, 3);
  plan_nodes();
  std::vector<bool> is_lost(cluster.machines.size());
  is_lost[kFirstWorker] = true;
  EXPECT_EQ(place_nodes(layout.topology, cluster.machines, is_lost, layout.placement).size(), 6U);
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, BoundsEnginesAndGroupsOnAThousandMachines) {
  add_workers(900);
  add_machines(96, {Role::kJournal});
  for (int index = 0; index < 20; ++index) add_instrument(0.05, 1);
  plan_nodes();
  EXPECT_EQ(std::tuple(spec.cluster.engines, spec.cluster.journal_groups, spec.cluster.hosts),
            std::tuple(64U, 5U, 20U));
  check_local_gateways();
}

}  // namespace
}  // namespace lomond
