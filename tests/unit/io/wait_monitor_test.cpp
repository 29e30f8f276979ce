#include "io/network/wait_monitor.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(WaitMonitorTest, ReportsOnlyAWaitWithoutProgress) {
  WaitMonitor monitor([] { return Endpoint{1, 2}; });
  monitor.begin_wait();
  EXPECT_TRUE(sample_waits(0).empty());
  monitor.end_wait();
  monitor.begin_wait();
  EXPECT_TRUE(sample_waits(kSecond).empty());

  monitor.begin_wait();
  const std::vector<Wait> waits = sample_waits(3 * kSecond);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_EQ(waits[0].peer, (Endpoint{1, 2}));
  EXPECT_EQ(waits[0].duration, 2 * kSecond);

  monitor.end_wait();
  EXPECT_TRUE(sample_waits(4 * kSecond).empty());
  EXPECT_TRUE(sample_waits(9 * kSecond).empty());
}

}  // namespace
}  // namespace lomond
