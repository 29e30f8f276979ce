#include "cluster/layout/lane_layout.h"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.h"

namespace lomond {
namespace {

RunRecord make_parity_run(std::size_t strategy_count, std::uint64_t run_id = 0) {
  RunRecord record{.kind = RunKind::kParity, .run_id = run_id};
  record.spec.strategies.resize(strategy_count);
  record.spec.cluster.hosts = 1;
  record.spec.cluster.journal_groups = 1;
  return record;
}

// The numbers have gaps, as in a cpuset.
CoreList make_cores(int core_count) {
  CoreList cores(core_count);
  for (int index = 0; index < core_count; ++index) cores[index] = 100 + 2 * index;
  return cores;
}

TEST(LaneLayoutTest, GivesEachStageItsOwnCoresOnALargeMachine) {
  for (const int core_count : {16, 32, 96}) {
    for (const auto& [strategy_count, run_id] : {std::pair(1, 0), {5, 7}, {300, 31}}) {
      const CoreList cores = make_cores(core_count);
      const LaneLayout layout = plan_lane_layout(make_parity_run(strategy_count, run_id), cores);
      CoreList assigned_cores;
      for (const CoreList& stage :
           {layout.live_lane_cores, layout.sim_lane_cores, layout.gateway_cores, layout.engine_cores,
            layout.replica_cores, layout.log_cores, layout.relay_cores, layout.shared_cores}) {
        EXPECT_FALSE(stage.empty());
        std::ranges::copy(stage, std::back_inserter(assigned_cores));
      }
      EXPECT_TRUE(std::ranges::is_permutation(assigned_cores, cores));
      EXPECT_EQ(layout.gateway_cores.size() + (strategy_count == 300 ? core_count / 16 : 0),
                count_gateways(core_count, strategy_count));
      EXPECT_EQ(layout.log_cores, CoreList{cores.back()});
    }
  }
}

TEST(LaneLayoutTest, IsEmptyWithoutLocalDependentSteps) {
  std::vector<RunRecord> records(3, make_parity_run(300));
  records[0].kind = RunKind::kServe;
  records[1].spec.clock = ClockMode::kWall;
  records[2].cluster_file = "cluster.toml";
  for (const RunRecord& record : records) {
    const LaneLayout layout = plan_lane_layout(record, make_cores(32));
    EXPECT_TRUE(layout.live_lane_cores.empty() && layout.shared_cores.empty()) << "index=" << &record - records.data();
  }
}

TEST(LaneLayoutTest, SeparatesBurstsOnlyWithBothKindsOfGateway) {
  const std::array<std::uint32_t, 3> indices{10, 11, 12};
  EXPECT_EQ(select_gateway(indices, 2, 5, false), 11);
  EXPECT_EQ(select_gateway(indices, 2, 4, true), 12);
  for (const std::size_t polling_count : {0, 3, 4}) {
    EXPECT_EQ(select_gateway(indices, polling_count, 4, true), 11);
    EXPECT_EQ(select_gateway(indices, polling_count, 5, false), 12);
  }
}

TEST(LaneLayoutTest, IsEmptyOnASmallMachine) {
  EXPECT_TRUE(plan_lane_layout(make_parity_run(300), make_cores(15)).replica_cores.empty());
}

TEST(LaneLayoutTest, BalancesUnevenSessionsOnce) {
  constexpr std::size_t kLaneCount = 18;
  Random random(1);
  std::vector<SessionLoad> sessions(300);
  for (SessionLoad& session : sessions)
    session = {random.draw_below(3), random.draw_fraction() * random.draw_fraction()};
  balance_lanes(sessions, kLaneCount);
  std::vector<double> loads(kLaneCount);
  for (const SessionLoad& session : sessions) loads[session.lane_index] += session.load;
  EXPECT_LT(std::ranges::max(loads), 1.2 * std::ranges::min(loads));

  const std::vector<SessionLoad> balanced = sessions;
  balance_lanes(sessions, kLaneCount);
  EXPECT_TRUE(std::ranges::equal(sessions, balanced, {}, &SessionLoad::lane_index, &SessionLoad::lane_index));
}

}  // namespace
}  // namespace lomond
