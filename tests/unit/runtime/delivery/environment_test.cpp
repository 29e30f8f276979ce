#include "runtime/delivery/environment.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/delivery/order_timing.h"

namespace lomond {
namespace {

constexpr std::uint64_t kDrawCount = 10'000;

std::vector<Duration> draw_delays(const SessionConfig& config, decltype(&OrderTiming::get_arrival_time) get_time) {
  const OrderTiming timing(config);
  std::vector<Duration> delays;
  for (std::uint64_t sequence = 0; sequence < kDrawCount; ++sequence)
    delays.push_back((timing.*get_time)(sequence, 0, 0));
  return delays;
}

double get_share_below(const std::vector<Duration>& delays, Duration limit) {
  return static_cast<double>(std::ranges::count_if(delays, [=](Duration delay) { return delay < limit; })) / kDrawCount;
}

SessionConfig make_log_uniform_config() {
  const DelayDistribution delay{DelayDistribution::Kind::kLogUniform, {1'000, 10'000'000}};
  return {.strategy = {.name = "a"}, .environment = {.order_delay = delay, .report_delay = delay}};
}

TEST(Environment, LogUniformDelaysFillEachDecadeEqually) {
  const auto delays = draw_delays(make_log_uniform_config(), &OrderTiming::get_arrival_time);
  EXPECT_EQ(get_share_below(delays, 1'000), 0);
  EXPECT_NEAR(get_share_below(delays, 10'000), 0.25, 0.02);
  EXPECT_NEAR(get_share_below(delays, 100'000), 0.5, 0.02);
  EXPECT_NEAR(get_share_below(delays, 1'000'000), 0.75, 0.02);
  EXPECT_EQ(get_share_below(delays, 10'000'001), 1);
}

TEST(Environment, DelaysDependOnTheSeedTheNameAndTheSource) {
  SessionConfig config = make_log_uniform_config();
  const auto expected = draw_delays(config, &OrderTiming::get_arrival_time);
  EXPECT_NE(draw_delays(config, &OrderTiming::get_delivery_time), expected);
  config.strategy.name = "b";
  EXPECT_NE(draw_delays(config, &OrderTiming::get_arrival_time), expected);
  config.delay_name = "a";
  config.strategy.seed = 1;
  config.environment.feed_loss = 0.5;
  EXPECT_EQ(draw_delays(config, &OrderTiming::get_arrival_time), expected);
  config.environment_seed = 1;
  EXPECT_NE(draw_delays(config, &OrderTiming::get_arrival_time), expected);
}

TEST(Environment, EmpiricalSamplesAreEquallyLikely) {
  SessionConfig config;
  config.environment.order_delay = {DelayDistribution::Kind::kEmpirical, {5, 5, 5, 90}};
  const auto delays = draw_delays(config, &OrderTiming::get_arrival_time);
  EXPECT_EQ(std::set(delays.begin(), delays.end()), (std::set<Duration>{5, 90}));
  EXPECT_NEAR(get_share_below(delays, 90), 0.75, 0.02);
}

TEST(Environment, OrdersAndReportsTakeAtLeastOneNanosecond) {
  SessionConfig config;
  config.environment.order_delay = config.environment.report_delay = DelayDistribution::make_constant(0);
  EXPECT_EQ(OrderTiming(config).get_arrival_time(0, 0, 0), 1);
  EXPECT_EQ(OrderTiming(config).get_delivery_time(0, 0, 0), 1);
  EXPECT_EQ(InputDelays(config).draw_timer_delay(1, 0, 0), 0);
}

}  // namespace
}  // namespace lomond
