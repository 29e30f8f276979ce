#include "io/scheduler/bulk_pacer.h"

#include <gtest/gtest.h>

#include "base/clock.h"

namespace lomond {
namespace {

TEST(BulkPacerTest, ThreadsShareOneBudget) {
  PacingTable table{.paced_core_count = 0.25};
  EXPECT_EQ(table.charge_work(5 * kMillisecond, kSecond), kSecond + 15 * kMillisecond);
  EXPECT_EQ(table.charge_work(5 * kMillisecond, kSecond + 5 * kMillisecond), kSecond + 35 * kMillisecond);
  EXPECT_EQ(table.paced_cpu_time, 10 * kMillisecond);
}

TEST(BulkPacerTest, KeepsNeitherCreditNorALongDebt) {
  PacingTable table{.paced_core_count = 0.25};
  EXPECT_EQ(table.charge_work(kSecond, kSecond), kSecond + 400 * kMillisecond);
  EXPECT_EQ(table.charge_work(kMillisecond, 9 * kSecond), 9 * kSecond + 3 * kMillisecond);
}

TEST(BulkPacerTest, PacedWorkGetsWhatOtherWorkLeaves) {
  EXPECT_DOUBLE_EQ(compute_paced_core_count(1, 0.6, 0.2), 0.25);
  EXPECT_DOUBLE_EQ(compute_paced_core_count(2, 0.3, 0.4), 1.3);
  EXPECT_DOUBLE_EQ(compute_paced_core_count(1, 1, 0), 0.1);
}

TEST(BulkPacerTest, PacesOnlyPrefetchesAndSlicesThatAreAhead) {
  PacingTable table{.ahead_position = 10, .paced_core_count = 0.25};
  const auto is_paced = [&](std::uint64_t slice_index, bool is_prefetch) {
    const BulkPacer pacer(slice_index, is_prefetch, table);
    return BulkPacer::find_active() == &pacer;
  };
  EXPECT_FALSE(is_paced(9, false));
  EXPECT_TRUE(is_paced(9, true));
  EXPECT_TRUE(is_paced(10, false));
  EXPECT_EQ(BulkPacer::find_active(), nullptr);
  table.paced_core_count = 0;
  EXPECT_FALSE(is_paced(10, true));
}

TEST(BulkPacerTest, SleepsAfterATask) {
  PacingTable table{.ahead_position = 1, .paced_core_count = 0.25};
  const Timestamp start_time = get_monotonic_time();
  BulkPacer(1, false, table).finish_task(10 * kMillisecond);
  EXPECT_GE(get_monotonic_time() - start_time, 30 * kMillisecond);
}

}  // namespace
}  // namespace lomond
