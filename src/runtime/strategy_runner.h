// Calls a strategy. It is the only caller, on every path.
#pragma once

#include <atomic>
#include <memory>

#include "runtime/input.h"
#include "runtime/trading_context.h"

namespace lomond {

// Shows another process where a strategy is, so that a crash or a hang can be attributed to one call.
struct CallMonitor {
  static constexpr std::uint64_t kNoCall = UINT64_MAX;
  static constexpr std::uint64_t kOtherCall = UINT64_MAX - 1;  // The constructor or a callback without an input.

  std::atomic<std::uint64_t> current_call = kNoCall;  // Otherwise the event index of the input being handled.
  std::uint64_t fatal_event_index = kNoCall;          // An input at which earlier workers failed.
  std::array<char, 128> fatal_reason{};
  std::atomic<Timestamp> commit_time = 0;  // The delivery time at the last dependent commit.
};

class StrategyRunner {
 public:
  StrategyRunner(const SessionConfig& config, std::unique_ptr<Strategy> strategy, CallMonitor& monitor);

  // These throw HaltError if the strategy throws or floods. Outputs accumulate in the context.
  void start_strategy();
  [[gnu::always_inline]] void deliver_input(Input input, std::uint64_t event_index) {
    const auto dispatch_input = [&]() __attribute__((always_inline)) {
      if (event_index == monitor_.fatal_event_index) [[unlikely]] {
        throw_earlier_failure();
      }
      context_.begin_input(input.delivery_time);
      if (input.source == InputSource::kFeed) {
        dispatch_market_event(*input.event);
      } else if (input.source == InputSource::kReport) {
        dispatch_report(*input.report);
      } else {
        context_.apply_timer_event();
        strategy_->on_timer(context_, input.timer_id);
      }
    };
    // The copy lets `input` stay in registers unless the strategy fails.
    call_strategy(event_index, dispatch_input,
                  [&]() __attribute__((always_inline)) { return "the callback for " + describe_input(Input(input)); });
  }
  void stop_strategy();
  // Returns nullopt if the strategy has no on_save.
  std::optional<Bytes> save_state();
  // Replaces start_strategy.
  void restore_state(ByteSpan state);

  TradingContext& get_context() { return context_; }

 private:
  template <typename Call, typename Describe>
  [[gnu::always_inline]] void call_strategy(std::uint64_t call_id, Call call, Describe describe_call) {
    monitor_.current_call.store(call_id, std::memory_order_relaxed);
    try {
      call();
    } catch (...) {
      throw_halt_error(describe_call());
    }
    monitor_.current_call.store(CallMonitor::kNoCall, std::memory_order_relaxed);
  }

  [[gnu::always_inline]] void dispatch_market_event(const MarketEvent& feed_event) {
    using enum MarketEventType;
    MarketEvent event = feed_event;
    const auto& instrument = context_.apply_market_event(event);
    if (feed_event.type >= kListing) [[unlikely]] {
      if (feed_event.type != kOther) strategy_->on_market_status(context_, event);
    } else if (feed_event.key >= first_live_key_) {
      // A callback can add an instrument, which invalidates the reference.
      const bool is_trade_subscribed = instrument.is_trade_subscribed;
      if (instrument.is_book_subscribed && feed_event.type <= kAuctionExecution)
        strategy_->on_book_update(context_, event);
      if (feed_event.type >= kExecution && feed_event.type != kAuctionExecution && is_trade_subscribed)
        strategy_->on_trade(context_, event);
    }
  }

  // Converts the current exception.
  [[noreturn]] static void throw_halt_error(const std::string& call);
  [[noreturn]] void throw_earlier_failure() const;
  void dispatch_report(const ReportInput& input);

  TradingContext context_;
  std::unique_ptr<Strategy> strategy_;
  CallMonitor& monitor_;
  TapeKey first_live_key_;  // Earlier events are a late joiner's snapshot.
};

}  // namespace lomond
