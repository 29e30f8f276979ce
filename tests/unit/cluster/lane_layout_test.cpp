#include "cluster/lane_layout.h"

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

TEST(LaneLayoutTest, PartitionsThePermittedCores) {
  for (const int core_count : {1, 2, 8, 15, 32, 96}) {
    for (const std::uint64_t run_id : {0, 7, 31}) {
      const CoreList cores = make_cores(core_count);
      const LaneLayout layout = plan_lane_layout(make_parity_run(300, run_id), cores);
      CoreList assigned_cores = layout.shared_cores;
      for (const CoreList& dedicated : {layout.replica_cores[0], layout.replica_cores[1], layout.replica_cores[2],
                                        layout.live_relay_cores, layout.sim_relay_cores}) {
        ASSERT_EQ(dedicated.size(), core_count >= 15 ? 1 : 0);
        for (const int core : dedicated) EXPECT_EQ(std::ranges::count(layout.lane_cores, core), 0);
        std::ranges::copy(dedicated, std::back_inserter(assigned_cores));
      }
      EXPECT_TRUE(std::ranges::is_permutation(assigned_cores, cores));
      EXPECT_EQ(std::set(layout.lane_cores.begin(), layout.lane_cores.end()).size(), count_lanes(core_count, 300));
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
    EXPECT_TRUE(layout.lane_cores.empty() && layout.shared_cores.empty()) << "index=" << &record - records.data();
  }
}

TEST(LaneLayoutTest, PinsOnlyGatewaysThatServeOneLane) {
  const LaneLayout layout = plan_lane_layout(make_parity_run(300), make_cores(8));
  EXPECT_EQ(layout.get_gateway_cores(8, 300), layout.lane_cores);
  EXPECT_EQ(layout.get_gateway_cores(3, 3), make_cores(3));
  EXPECT_TRUE(layout.get_gateway_cores(3, 300).empty());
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
