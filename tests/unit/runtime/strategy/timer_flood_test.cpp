#include <gtest/gtest.h>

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
    context.apply_timer_event(is_periodic);
  }
}

TEST(TimerFloodTest, ExcludesOnlyOneShotTimersOnTheWallClock) {
  EXPECT_NO_THROW(apply_timer_burst(ClockMode::kWall, false));
  EXPECT_THROW(apply_timer_burst(ClockMode::kWall, true), HaltError);
  EXPECT_THROW(apply_timer_burst(ClockMode::kVirtual, false), HaltError);
}

}  // namespace
}  // namespace lomond
