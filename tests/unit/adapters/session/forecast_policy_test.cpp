#include "adapters/session/forecast_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(ForecastPolicy, SavesManyReportsOnlyWhileTheStrategyLetsThemPass) {
  ForecastPolicy policy;
  EXPECT_EQ(policy.get_max_report_count(), 2U);
  policy.record_passive_reports(50);
  EXPECT_GT(policy.get_max_report_count(), 50U);
  policy.record_exchange_with_orders(kSecond);
  EXPECT_GT(policy.get_max_report_count(), 50U);
  for (Timestamp time = 2 * kSecond; time < 40 * kSecond; time += kSecond) {
    policy.record_passive_reports(1);
    policy.record_exchange_with_orders(time);
  }
  EXPECT_EQ(policy.get_max_report_count(), 3U);
}

TEST(ForecastPolicy, LooksFurtherAheadTheLongerASessionIsIdle) {
  ForecastPolicy policy;
  for (Timestamp time = 0; time <= kSecond; time += kMillisecond) policy.record_exchange_with_orders(time);
  EXPECT_LT(policy.get_duration(kSecond), 10 * kMillisecond);
  EXPECT_GT(policy.get_duration(2 * kSecond), kSecond);
}

}  // namespace
}  // namespace lomond
