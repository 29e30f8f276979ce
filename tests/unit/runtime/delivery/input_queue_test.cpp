#include "runtime/delivery/input_queue.h"

#include <gtest/gtest.h>

#include "tests/support/memory_slice_source.h"

namespace lomond {
namespace {

// The tape has a listing at time 0 and trades at 100, 200 and 300, in two slices. The feed delay is 10. The parameter
// is the size limit of a feed run.
class InputQueueTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  InputQueueTest() {
    header_.config.strategy.symbols.is_all = true;
    header_.config.environment.feed_delay = DelayDistribution::make_constant(10);
    open_queue();
  }

  static Bytes build_tape() {
    Bytes tape;
    itch::append_stock_directory(tape, 0, 1, Symbol("A"));
    for (const TapeKey time : {100, 200, 300}) itch::append_trade(tape, time << 16, 1, 1, Symbol("A"), 500, time);
    return tape;
  }

  void open_queue(const QueuePosition& position = {}) {
    slices_.restore_slices();
    queue_.emplace(header_, slices_, position);
  }

  void add_report(Timestamp delivery_time, char system_code = 'S') {
    queue_->add_report({{.timestamp = delivery_time - 1, .code = system_code}, 1});
  }
  void add_timer(const TimerOutput& timer) { queue_->add_entry(Output{queue_->get_input_count(), 0, timer}); }

  // Returns the source and the delivery time of each input.
  std::string take_inputs(Timestamp barrier = kNever) {
    constexpr std::array kSourceNames{"feed", "report", "timer"};
    std::string text;
    while (const Input* input = queue_->take_input(barrier)) {
      if (!text.empty()) text += ' ';
      text += kSourceNames[static_cast<std::size_t>(input->source)];
      if (input->source == InputSource::kTimer) text += std::to_string(input->timer_id);
      text += fmt::format("@{}", input->delivery_time);
      FeedRun run = queue_->peek_feed_run(barrier, GetParam(), 0);
      run.consume_events([&](const MarketEvent&, Timestamp time) {
        text += fmt::format(" feed@{}", time);
        return true;
      });
      queue_->take_feed_run(run);
    }
    return text;
  }

  SessionHeader header_;
  MemorySliceSource slices_{build_tape(), 2};
  std::optional<InputQueue> queue_;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRuns, InputQueueTest, testing::Values(0, UINT64_MAX));

TEST_P(InputQueueTest, BreaksTiesByFeedThenReportThenTimerId) {
  add_timer({2, 110});
  add_timer({1, 110});
  add_report(110);
  add_report(209);
  EXPECT_EQ(take_inputs(), "feed@10 feed@110 report@110 timer1@110 timer2@110 report@209 feed@210 feed@310");
  EXPECT_EQ(queue_->get_input_count(), 8U);
}

TEST_P(InputQueueTest, WithholdsExactlyWhatAReportAtTheBarrierWouldPrecede) {
  add_timer({1, 110});
  add_report(110);
  EXPECT_EQ(take_inputs(109), "feed@10");
  EXPECT_EQ(take_inputs(110), "feed@110 report@110");
  add_report(110);
  EXPECT_EQ(take_inputs(111), "report@110 timer1@110");
}

TEST_P(InputQueueTest, PeriodicTimerEndsWithItsCancelOrTheDay) {
  add_timer({1, 50, 100});
  add_timer({2, 60, 100});
  EXPECT_EQ(take_inputs(155), "feed@10 timer1@50 timer2@60 feed@110 timer1@150");
  add_timer({.timer_id = 2, .is_cancel = true});
  add_report(300, 'E');
  EXPECT_EQ(take_inputs(305), "feed@210 timer1@250 report@300");
  EXPECT_FALSE(queue_->is_drained());
  EXPECT_EQ(take_inputs(), "feed@310");
  EXPECT_TRUE(queue_->is_drained());
}

TEST_P(InputQueueTest, RecordedTimerCommandTakesEffectAfterItsCause) {
  queue_->add_entry(Output{3, 210, TimerOutput{1, 0}});
  EXPECT_EQ(take_inputs(), "feed@10 feed@110 feed@210 timer1@210 feed@310");
}

TEST_P(InputQueueTest, TimerFollowsTheClockOffsetAndTheTimerDelay) {
  header_.config.environment.clock_offset = 1000;
  header_.config.environment.timer_delay = DelayDistribution::make_constant(7);
  open_queue();
  add_timer({1, 1050});
  EXPECT_EQ(take_inputs(100), "feed@10 timer1@57");
}

TEST_P(InputQueueTest, ReplayUsesOnlyInheritedTimers) {
  header_.is_replay = true;
  open_queue();
  add_timer({1, 50});
  queue_->add_entry(InheritedTimer{{0, 0, TimerOutput{2, 60}}});
  EXPECT_EQ(take_inputs(100), "feed@10 timer2@60");
}

TEST_P(InputQueueTest, ResumesAtItsPosition) {
  add_timer({1, 50, 120});
  EXPECT_EQ(take_inputs(215), "feed@10 timer1@50 feed@110 timer1@170 feed@210");
  open_queue(queue_->get_position());
  EXPECT_EQ(take_inputs(400), "timer1@290 feed@310");
  EXPECT_EQ(queue_->get_input_count(), 7U);
}

TEST_P(InputQueueTest, StampsReplaceTheDelaysOnTheWallClock) {
  header_.config.clock = ClockMode::kWall;
  open_queue();
  add_timer({1, 50});
  EXPECT_EQ(take_inputs(), "");
  queue_->add_entry(DeliveryStamp{250, 200});
  EXPECT_EQ(take_inputs(), "feed@250 feed@250 timer1@250");
  add_timer({2, 250});
  EXPECT_EQ(take_inputs(), "");
  queue_->add_entry(DeliveryStamp{400, 301});
  EXPECT_EQ(take_inputs(), "feed@400 feed@400 timer2@400");
}

TEST(InputQueue, LostEventsGetTheRecoveryDelay) {
  constexpr std::uint64_t kEventCount = 2'000;
  Bytes tape;
  itch::append_stock_directory(tape, 0, 1, Symbol("A"));
  for (TapeKey index = 1; index < kEventCount; ++index)
    itch::append_trade(tape, 100 * index << 16, 1, 1, Symbol("A"), 500, index);
  MemorySliceSource slices(tape, kEventCount);
  SessionHeader header{{.strategy = {.symbols = {.is_all = true}}}};
  header.config.environment.feed_delay = DelayDistribution::make_constant(3);
  header.config.environment.recovery_delay = DelayDistribution::make_constant(40);
  for (const auto& [feed_loss, tolerance] : {std::pair(0.0, 0.0), {0.1, 0.03}, {1.0, 0.0}}) {
    header.config.environment.feed_loss = feed_loss;
    slices.restore_slices();
    InputQueue queue(header, slices, {});
    double loss_count = 0;
    while (const Input* input = queue.take_input(kNever)) {
      const Duration delay = input->delivery_time - input->event->get_exchange_timestamp();
      ASSERT_TRUE(delay == 3 || delay == 43) << delay;
      if (delay == 43) ++loss_count;
    }
    EXPECT_NEAR(loss_count / kEventCount, feed_loss, tolerance);
  }
}

}  // namespace
}  // namespace lomond
