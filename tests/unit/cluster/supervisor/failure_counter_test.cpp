#include "cluster/supervisor/failure_counter.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(FailureCounterTest, CountsFailuresAfterSlowRecoveries) {
  FailureCounter counter;
  for (int index = 1; index <= 5; ++index) counter.record_exit(kStableUptime + index * kSecond, 0.5, true);
  EXPECT_EQ(counter.get_failure_count(), 5);
}

TEST(FailureCounterTest, RestartsTheCountOnlyAfterProgressWithAStableUptime) {
  FailureCounter counter;
  counter.record_exit(2 * kStableUptime, 0.1, true);
  counter.record_exit(kSecond, 0.2, true);
  EXPECT_EQ(counter.get_failure_count(), 2);
  counter.record_exit(2 * kStableUptime, 0.3, false);
  EXPECT_EQ(counter.get_failure_count(), 0);
}

TEST(FailureCounterTest, RestartsTheCountOfAnIdleNodeThatOutlastsItsFailures) {
  FailureCounter counter;
  for (int index = 0; index < 4; ++index) counter.record_exit(kSecond, 0, true);
  counter.record_exit(2 * kStableUptime, 0, true);
  EXPECT_EQ(counter.get_failure_count(), 1);
}

}  // namespace
}  // namespace lomond
