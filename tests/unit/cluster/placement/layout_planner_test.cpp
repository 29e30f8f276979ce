#include "cluster/placement/layout_planner.h"

#include <gtest/gtest.h>

#include <set>

#include "cluster/placement/session_packer.h"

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
    for (std::size_t index = 0; index < strategy_count; ++index) {
      strategy.live.strategy.name = fmt::format("{:03}", spec.strategies.size());
      strategy.sim.strategy.parameters = {{"family", std::to_string(spec.strategies.size())}};
      spec.strategies.push_back(strategy);
    }
  }

  void use_machines_without_roles(std::size_t count) {
    cluster.machines.clear();
    add_machines(count,
                 {Role::kJournal, Role::kCoordinator, Role::kSequencer, Role::kEngine, Role::kGateway, Role::kHost});
  }

  MachineIndex find_machine(SessionAssignment session) const {
    const auto has_session = [&](const NodeSpec& node) { return std::ranges::count(node.sessions, session) > 0; };
    return layout.placement.at(std::ranges::find_if(layout.topology, has_session) - layout.topology.begin());
  }

  std::span<const MachineIndex> get_group_machines(std::size_t group) const {
    return std::span(layout.placement).subspan(kGroupSize * group, kGroupSize);
  }

  std::vector<MachineIndex> list_session_machines() const {
    std::vector<MachineIndex> machines;
    for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
      for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim})
        machines.push_back(find_machine({path, index}));
    }
    return machines;
  }

  void check_local_replicas() const {
    const StreamGroups groups = spec.cluster.get_stream_groups();
    for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
      for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) {
        const std::string stream = get_stream(spec, {path, index});
        EXPECT_EQ(std::ranges::count(get_group_machines(groups.find_group(stream)), find_machine({path, index})), 1)
            << stream;
      }
    }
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

TEST_F(LayoutPlannerTest, KeepsTheSessionsOfAnInstrumentTogether) {
  add_workers(4);
  for (int index = 0; index < 4; ++index) add_instrument(0.25, 6);
  plan_nodes();
  std::set<std::tuple<SessionPath, MachineIndex, std::uint32_t>> books;
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim})
      books.emplace(path, find_machine({path, index}), index / 6);
  }
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index)
    EXPECT_EQ(find_machine({SessionPath::kLive, index}), find_machine({SessionPath::kLive, index / 6 * 6})) << index;
  EXPECT_LE(books.size(), 16U);  // Half of all combinations.
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, GivesEachHostOneJournalGroupUnlessThereAreMoreGroups) {
  add_instrument(1, 12);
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
  EXPECT_EQ(spec.cluster.gateways, spec.cluster.hosts);
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, GivesEachPathOfThePreviousNightsBusiestStrategyAMachineWithOnlyItsOwnServices) {
  use_machines_without_roles(24);
  add_instrument(0.01, 40);
  for (StrategySpec& strategy : spec.strategies) strategy.previous_step_count = 100;
  spec.strategies[7].previous_step_count = 500;
  spec.cluster.engines = 8;
  plan_nodes();
  for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) {
    std::multiset<Role> roles;
    for (NodeIndex index = 0; index < layout.topology.size(); ++index) {
      if (layout.placement[index] == find_machine({path, 7})) roles.insert(layout.topology[index].role);
    }
    std::multiset expected{Role::kJournal, Role::kHost, Role::kPublisher};
    if (path == SessionPath::kLive) expected.insert(Role::kGateway);
    EXPECT_EQ(roles, expected);
    EXPECT_EQ(std::ranges::count(list_session_machines(), find_machine({path, 7})), 1);
  }
}

TEST_F(LayoutPlannerTest, GivesEachSessionALocalReplicaAndTheSequencerAMachineIfNoRolesAreGiven) {
  use_machines_without_roles(36);
  add_instrument(0.01, 260);
  spec.clock = ClockMode::kWall;
  plan_nodes();
  check_local_gateways();
  check_local_replicas();
  const std::vector<MachineIndex> machines = list_session_machines();
  EXPECT_EQ(std::set(machines.begin(), machines.end()).size(), 35U);
  EXPECT_EQ(std::ranges::count(machines, layout.placement[get_node_index(spec.cluster, Role::kSequencer, 0)]), 0);
  for (std::size_t index = 0; index < machines.size(); index += 2) EXPECT_NE(machines[index], machines[index + 1]);
  EXPECT_LE(spec.cluster.home_groups, 36U / 3 + 2);
}

TEST_F(LayoutPlannerTest, ColocatesThePathsOfEachStrategyInVirtualTime) {
  use_machines_without_roles(36);
  add_instrument(0.01, 260);
  plan_nodes();
  check_local_gateways();
  check_local_replicas();
  EXPECT_EQ(spec.cluster.hosts, 35U);
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    for (const SessionPath path : kHostPaths)
      EXPECT_EQ(find_machine({path, index}), find_machine({SessionPath::kLive, index})) << index;
  }
}

TEST_F(LayoutPlannerTest, SeparatesThePathsOfASmallRunOfTheWallClockAndWithPredictors) {
  use_machines_without_roles(120);
  const auto count_machines = [this](std::size_t strategy_count, ClockMode clock, bool has_predictors) {
    spec = {};
    spec.clock = clock;
    spec.cluster.has_predictors = has_predictors;
    add_instrument(0.01, strategy_count);
    plan_nodes();
    const std::vector<MachineIndex> machines = list_session_machines();
    return std::set(machines.begin(), machines.end()).size();
  };
  EXPECT_EQ(count_machines(32, ClockMode::kVirtual, false), 64U);
  EXPECT_EQ(count_machines(33, ClockMode::kVirtual, false), 33U);
  EXPECT_EQ(count_machines(33, ClockMode::kWall, false), 66U);
  EXPECT_EQ(count_machines(33, ClockMode::kVirtual, true), 66U);
}

TEST_F(LayoutPlannerTest, GivesEachSessionALocalReplicaOfARequestedGroup) {
  use_machines_without_roles(20);
  add_instrument(0.01, 50);
  spec.cluster.journal_groups = 20;
  plan_nodes();
  EXPECT_EQ(spec.cluster.journal_groups, 20U);
  check_local_replicas();
}

TEST_F(LayoutPlannerTest, ResumesEachSessionBesideAReplicaOfItsGroup) {
  use_machines_without_roles(30);
  add_instrument(0.01, 50);
  plan_nodes();
  const std::vector replicas(layout.placement.begin(), layout.placement.begin() + 3L * spec.cluster.journal_groups);
  spec.cluster = {.journal_groups = spec.cluster.journal_groups,
                  .journal_assignments = spec.cluster.journal_assignments,
                  .home_groups = spec.cluster.home_groups};
  for (MachineIndex machine = 0; machine < 30; ++machine) cluster.machines[machine].other_load = 100.0 * (machine % 7);
  layout = plan_layout(spec, RunKind::kParity, cluster, profile, replicas);
  check_local_replicas();
}

TEST_F(LayoutPlannerTest, PutsTheReplicasOfAGroupInDifferentZones) {
  use_machines_without_roles(40);
  for (MachineIndex machine = 0; machine < 40; ++machine) cluster.machines[machine].zone = std::to_string(machine % 4);
  add_instrument(0.01, 100);
  plan_nodes();
  for (std::size_t group = 0; group < spec.cluster.journal_groups; ++group) {
    std::set<std::string> zones;
    for (const MachineIndex machine : get_group_machines(group)) zones.insert(cluster.machines[machine].zone);
    EXPECT_EQ(zones.size(), 3U) << group;
  }
}

TEST_F(LayoutPlannerTest, PutsNoTwoReplicasOfAGroupOnNeighborsWithoutZones) {
  use_machines_without_roles(40);
  add_instrument(0.01, 100);
  plan_nodes();
  for (NodeIndex replica = 0; replica < 3 * spec.cluster.journal_groups; ++replica) {
    const auto [low, high] = std::minmax(layout.placement[replica], layout.placement[get_peers(replica)[0]]);
    EXPECT_GE(high - low, 40U / 8) << replica;
  }
}

TEST_F(LayoutPlannerTest, AvoidsTheMachinesOfAnotherRun) {
  add_workers(8);
  add_instrument(0.1, 2);
  for (MachineIndex machine = kFirstWorker; machine < kFirstWorker + 4; ++machine)
    cluster.machines[machine].other_load = 300;
  plan_nodes();
  EXPECT_GE(std::ranges::min(list_session_machines()), kFirstWorker + 4);
}

TEST_F(LayoutPlannerTest, SpreadsEachFamilyOverTheHosts) {
  for (int index = 0; index < 2; ++index) add_instrument(0.01, 4);
  for (StrategySpec& strategy : std::span(spec.strategies).first(4)) strategy.sim.strategy.parameters = {};
  const LoadModel model(spec.strategies, profile);
  const auto hosts = SessionPacker(model, std::vector<HostCapacity>(2)).pack_strategies();
  EXPECT_EQ(std::ranges::count(std::span(hosts).first(4), 0U), 2);
}

class WideStrategyTest : public LayoutPlannerTest {
 protected:
  // Returns the machines of the first strategy's three hosts and its gateway. Each must have a publisher.
  std::set<MachineIndex> plan_strategy(double message_share, std::size_t other_count) {
    use_machines_without_roles(12);
    spec.strategies.clear();
    spec.cluster = {.engines = 2, .has_predictors = spec.cluster.has_predictors};
    add_instrument(message_share, 1);
    add_instrument(0.01, other_count);
    plan_nodes();
    std::set<MachineIndex> machines{
        layout.placement[get_node_index(spec.cluster, Role::kGateway, get_host_index(spec, {SessionPath::kLive, 0}))]};
    for (const SessionPath path : kHostPaths) machines.insert(find_machine({path, 0}));
    std::set<MachineIndex> publisher_machines;
    for (NodeIndex index = 0; index < layout.topology.size(); ++index) {
      if (layout.topology[index].role == Role::kPublisher) publisher_machines.insert(layout.placement[index]);
    }
    EXPECT_TRUE(std::ranges::includes(publisher_machines, machines));
    return machines;
  }
};

TEST_F(WideStrategyTest, HasItsGatewayAndReplaysOnIdleMachines) {
  EXPECT_EQ(plan_strategy(0.6, 1).size(), 4U);
  EXPECT_EQ(plan_strategy(0.1, 1).size(), 2U);
}

TEST_F(WideStrategyTest, SharesMachinesWithOtherSessionsOnlyWithPredictors) {
  EXPECT_EQ(plan_strategy(0.6, 6).size(), 1U);
  spec.cluster.has_predictors = true;
  EXPECT_EQ(plan_strategy(0.6, 6).size(), 4U);
}

TEST_F(WideStrategyTest, HasTheFastestMachinesToItselfWithPredictors) {
  use_machines_without_roles(20);
  for (MachineIndex index = 0; index < 20; ++index) cluster.machines[index].probe_time = index % 5 == 3 ? 60 : 80;
  spec.cluster.has_predictors = true;
  add_instrument(0.6, 1);
  add_instrument(0.01, 40);
  plan_nodes();
  std::map<MachineIndex, std::vector<std::string>> nodes;
  std::vector<std::uint32_t> publishers;
  for (NodeIndex index = 0; index < layout.topology.size(); ++index) {
    const NodeSpec& node = layout.topology[index];
    if (layout.placement[index] % 5 != 3 || node.role == Role::kJournal) continue;
    if (node.role == Role::kPublisher) {
      publishers.push_back(node.role_index);
      continue;
    }
    EXPECT_TRUE(node.reserves_machine) << node.name;
    std::vector<std::string>& names = nodes[layout.placement[index]];
    if (node.sessions.empty()) names.emplace_back(get_name(node.role));
    for (const SessionAssignment session : node.sessions) names.push_back(get_stream(spec, session));
  }
  const decltype(nodes) expected{
      {3, {"live/000"}}, {8, {"sim/000"}}, {13, {"replay/000", "replay-sim/000", "audit-live/000"}}, {18, {"gateway"}}};
  EXPECT_EQ(nodes, expected);
  EXPECT_EQ(publishers.size(), 4U);
  EXPECT_EQ(spec.cluster.busy_publishers, publishers);
  EXPECT_EQ(std::ranges::count(layout.topology, true, &NodeSpec::reserves_machine), 4);
}

TEST_F(WideStrategyTest, ReservesNoMachinesThatTheOthersNeedMore) {
  spec.cluster.has_predictors = true;
  plan_strategy(0.6, 200);
  EXPECT_TRUE(spec.cluster.busy_publishers.empty());
}

TEST_F(LayoutPlannerTest, KeepsExplicitCounts) {
  add_workers(2);
  add_instrument(1, 6);
  spec.cluster = {.engines = 7, .gateways = 6, .hosts = 5, .journal_groups = 2};
  plan_nodes();
  EXPECT_EQ(layout.topology.size(), 7U + 6 + 4 * 5 + 3 * 2 + 2);
  check_local_gateways();
}

TEST_F(LayoutPlannerTest, GivesEachStrategyItsOwnMachineAndTheServicesOthersAmongAThousand) {
  use_machines_without_roles(1'000);
  add_instrument(0.01, 300);
  spec.cluster.engines = 40;
  plan_nodes();
  const std::vector<MachineIndex> machines = list_session_machines();
  EXPECT_EQ(std::set(machines.begin(), machines.end()).size(), 300U);
  EXPECT_EQ(spec.cluster.publishers, 340U);
  EXPECT_EQ(spec.cluster.idle_publishers, 40U);
  check_local_replicas();
}

TEST_F(LayoutPlannerTest, BoundsEnginesAndGroupsOnAThousandMachines) {
  add_workers(900);
  add_machines(96, {Role::kJournal});
  for (int index = 0; index < 20; ++index) add_instrument(0.05, 1);
  plan_nodes();
  EXPECT_EQ(std::tuple(spec.cluster.engines, spec.cluster.journal_groups, spec.cluster.hosts),
            std::tuple(64U, 6U, 20U));
  check_local_gateways();
}

}  // namespace
}  // namespace lomond
