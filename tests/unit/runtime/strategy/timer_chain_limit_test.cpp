#include "runtime/strategy/timer_chain_limit.h"

#include <gtest/gtest.h>

#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

// Calls on_timer call_count times. Each call sets the next timer `step` ahead.
void run_timer_chain(std::uint32_t call_count, Duration step) {
  TimerChainLimit limit;
  for (std::uint32_t timer_id = 1; timer_id <= call_count; ++timer_id) {
    const Timestamp time = timer_id * step;
    limit.check_timer_outputs(timer_id, time, {{timer_id, time, TimerOutput{timer_id + 1, time + step}}});
  }
}

TEST(TimerChainLimit, HaltsAChainWhoseDeadlineDoesNotAdvance) {
  EXPECT_NO_THROW(run_timer_chain(TimerChainLimit::kMaxZeroStepCount + 1, 0));
  EXPECT_THROW(run_timer_chain(TimerChainLimit::kMaxZeroStepCount + 2, 0), HaltError);
  EXPECT_NO_THROW(run_timer_chain(TimerChainLimit::kMaxZeroStepCount + 2, 1));
}

TEST(TimerChainLimit, HaltsALongChainOnlyIfItsStepsAreShort) {
  EXPECT_THROW(run_timer_chain(TimerChainLimit::kMaxShortStepCount + 2, TimerChainLimit::kMinStep - 1), HaltError);
  EXPECT_NO_THROW(run_timer_chain(TimerChainLimit::kMaxShortStepCount + 2, TimerChainLimit::kMinStep));
}

TEST(TimerChainLimit, JudgesAChainWhoseStepEqualsTheTimerDelayByThatStep) {
  const auto run_delayed_chain = [](Duration step) {
    TimerChainLimit limit;
    for (std::uint32_t timer_id = 1; timer_id <= TimerChainLimit::kMaxShortStepCount + 2; ++timer_id) {
      const Timestamp time = timer_id * step;
      limit.check_timer_outputs(timer_id, time, {{timer_id, time, TimerOutput{timer_id + 1, time}}});
    }
  };
  EXPECT_THROW(run_delayed_chain(99 * kMicrosecond), HaltError);
  EXPECT_NO_THROW(run_delayed_chain(100 * kMicrosecond));
}

TEST(TimerChainLimit, ChainIsOpenUntilItsLastTimerFires) {
  TimerChainLimit limit;
  limit.check_timer_outputs(1, 100, {{1, 100, TimerOutput{2, 100}}});
  EXPECT_TRUE(limit.has_open_chain(100));
  limit.check_timer_outputs(2, 100, {});
  EXPECT_FALSE(limit.has_open_chain(100));
}

}  // namespace
}  // namespace lomond
