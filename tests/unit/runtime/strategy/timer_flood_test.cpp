#include <gtest/gtest.h>

#include "runtime/strategy/timer_chain_limit.h"
#include "runtime/strategy/trading_context.h"
#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

// Applies one timer event more than the limit, all with one due time.
void apply_timer_burst(ClockMode clock, bool is_periodic) {
  SessionHeader header;
  header.config.clock = clock;
  TradingContext context(header.config, header.rules);
  for (std::uint64_t count = 0; count <= kMaxTimerEventsPerSecond; ++count) {
    context.begin_input(kSecond, kSecond);
    context.apply_timer_event(count + 1, is_periodic);
  }
}

TEST(TimerFloodTest, ExcludesOnlyOneShotTimersOnTheWallClock) {
  EXPECT_NO_THROW(apply_timer_burst(ClockMode::kWall, false));
  EXPECT_THROW(apply_timer_burst(ClockMode::kWall, true), HaltError);
  EXPECT_THROW(apply_timer_burst(ClockMode::kVirtual, false), HaltError);
}

// Two inputs with one delivery time each set a timer, whose callback makes over half of the outputs of a flood.
void handle_late_timers(ClockMode clock, Duration origin_interval) {
  constexpr Timestamp kDeliveryTime = 100 * kSecond;
  SessionHeader header;
  header.config.clock = clock;
  TradingContext earlier_context(header.config, header.rules);
  for (const Timestamp origin_time : {kSecond, kSecond + origin_interval}) {
    earlier_context.begin_input(kDeliveryTime, origin_time);
    earlier_context.set_timer(kDeliveryTime + kSecond, 0);
  }
  TradingContext context(header.config, header.rules);
  context.restore_state(earlier_context.save_state());
  for (const TimerId timer_id : {1, 2}) {
    context.begin_input(kDeliveryTime + kSecond, kDeliveryTime + kSecond);
    context.apply_timer_event(timer_id, false);
    for (std::uint64_t count = 0; count <= kMaxOutputsPerSecond / 2; ++count) {
      context.record_signal("", 0);
      context.get_outputs().clear();
    }
  }
}

TEST(TimerFloodTest, CountsTheOutputsOfTimersFromAnOutageAtTheirOriginalTimes) {
  EXPECT_NO_THROW(handle_late_timers(ClockMode::kWall, kSecond));
  EXPECT_THROW(handle_late_timers(ClockMode::kWall, kSecond / 2), HaltError);
  EXPECT_THROW(handle_late_timers(ClockMode::kVirtual, kSecond), HaltError);
}

TEST(TimerFloodTest, TimerFromAnOutageHidesNoFloodOfOtherCallbacks) {
  constexpr Timestamp kTime = 100 * kSecond;
  SessionHeader header;
  header.config.clock = ClockMode::kWall;
  TradingContext context(header.config, header.rules);
  const auto handle_current_input = [&] {
    context.begin_input(kTime, kTime);
    for (std::uint64_t count = 0; count <= kMaxOutputsPerSecond / 2; ++count) {
      context.record_signal("", 0);
      context.get_outputs().clear();
    }
  };
  context.begin_input(kTime, kSecond);
  const TimerId timer_id = context.set_timer(kTime, 0);
  handle_current_input();
  context.begin_input(kTime, kTime);
  context.apply_timer_event(timer_id, false);
  context.set_timer(kTime + kMillisecond, 0);
  EXPECT_THROW(handle_current_input(), HaltError);
}

// After an outage has delayed input_count inputs, step_count timers each set the next one with the same deadline.
void handle_timeout_queue(ClockMode clock, std::uint32_t input_count, std::uint32_t step_count) {
  constexpr Timestamp kDeadline = 100 * kSecond;
  SessionHeader header;
  header.config.clock = clock;
  TradingContext earlier_context(header.config, header.rules);
  for (std::uint32_t count = 0; count < input_count; ++count) earlier_context.begin_input(kDeadline, kSecond);
  TradingContext context(header.config, header.rules);
  context.restore_state(earlier_context.save_state());
  TimerChainLimit limit;
  TimerId timer_id = context.set_timer(kDeadline, 0);
  for (std::uint32_t count = 0; count <= step_count; ++count) {
    context.get_outputs().clear();
    context.begin_input(kDeadline + kSecond, kDeadline);
    context.apply_timer_event(timer_id, false);
    const TimerId parent_id = std::exchange(timer_id, context.set_timer(kDeadline, 0));
    limit.check_timer_outputs(parent_id, context.get_time(), context.get_outputs(), context.get_overdue_input_count());
  }
}

TEST(TimerFloodTest, AllowsOneTimerOfAChainForEachOverdueInput) {
  constexpr std::uint32_t kInputCount = 500;
  constexpr std::uint32_t kMaxStepCount = TimerChainLimit::kMaxZeroStepCount + kInputCount;
  EXPECT_NO_THROW(handle_timeout_queue(ClockMode::kWall, kInputCount, kMaxStepCount));
  EXPECT_THROW(handle_timeout_queue(ClockMode::kWall, kInputCount, kMaxStepCount + 1), HaltError);
  EXPECT_THROW(handle_timeout_queue(ClockMode::kVirtual, kInputCount, kMaxStepCount), HaltError);
}

}  // namespace
}  // namespace lomond
