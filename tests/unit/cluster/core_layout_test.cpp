#include "cluster/core_layout.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

RunRecord make_large_run(std::uint32_t gateway_count) {
  RunRecord record{.kind = RunKind::kParity};
  record.spec.strategies.resize(300);
  record.spec.cluster.gateways = gateway_count;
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

TEST(CoreLayoutTest, PartitionsThePermittedCores) {
  for (const auto& [core_count, gateway_count] : {std::pair(24, 2U), {24, 12U}, {32, 8U}, {96, 16U}}) {
    const CoreList cores = make_cores(core_count);
    const CoreLayout layout = plan_core_layout(make_large_run(gateway_count), cores);
    CoreList assigned_cores = layout.class_cores.urgent;
    for (const CoreList& dedicated : {layout.get_gateway_cores(0), layout.replica_cores[0], layout.replica_cores[1],
                                      layout.replica_cores[2], layout.live_relay_cores, layout.sim_relay_cores}) {
      ASSERT_EQ(dedicated.size(), 1);
      assigned_cores.push_back(dedicated[0]);
    }
    EXPECT_TRUE(std::ranges::is_permutation(assigned_cores, cores));
    EXPECT_TRUE(std::ranges::includes(layout.class_cores.urgent, layout.class_cores.other));
    EXPECT_LT(layout.class_cores.other.size(), layout.class_cores.urgent.size());
    ASSERT_EQ(layout.gateway_cores.size(), gateway_count);
    EXPECT_TRUE(std::ranges::includes(layout.class_cores.other, std::span(layout.gateway_cores).subspan(1)));
  }
}

TEST(CoreLayoutTest, IsEmptyForOtherRuns) {
  std::vector<RunRecord> records(5, make_large_run(8));
  records[0].kind = RunKind::kServe;
  records[1].spec.clock = ClockMode::kWall;
  records[2].spec.strategies.resize(63);
  records[3].spec.cluster.hosts = 2;
  records[4].spec.cluster.journal_groups = 2;
  records.insert(records.end(), {make_large_run(1), make_large_run(17)});
  for (const RunRecord& record : records) {
    const CoreLayout layout = plan_core_layout(record, make_cores(32));
    EXPECT_TRUE(layout.class_cores.urgent.empty() && layout.get_gateway_cores(0).empty())
        << "index=" << &record - records.data();
  }
  EXPECT_TRUE(plan_core_layout(make_large_run(8), make_cores(23)).class_cores.urgent.empty());
}

}  // namespace
}  // namespace lomond
