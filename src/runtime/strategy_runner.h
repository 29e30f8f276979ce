// Calls a strategy. It is the only caller, on every path.
#pragma once

#include <functional>
#include <memory>

#include "book/event_rules.h"
#include "runtime/call_monitor.h"
#include "runtime/input.h"
#include "runtime/timer_chain_limit.h"
#include "runtime/trading_context.h"

namespace lomond {

// Returns create_strategy(), which `monitor` shows as a call. Throws HaltError if it throws.
std::unique_ptr<Strategy> construct_strategy(const std::function<std::unique_ptr<Strategy>()>& create_strategy,
                                             CallMonitor& monitor);
// Destroys a strategy that has handled input_count inputs, which `monitor` shows as a call.
void destroy_strategy(std::unique_ptr<Strategy> strategy, std::uint64_t input_count, CallMonitor& monitor);

class StrategyRunner {
 public:
  StrategyRunner(const SessionHeader& header, std::unique_ptr<Strategy> strategy, CallMonitor& monitor);
  ~StrategyRunner();

  // These throw HaltError if the strategy throws or floods. Outputs accumulate in the context.
  void start_strategy();
  [[gnu::always_inline]] void deliver_input(Input input, std::uint64_t event_index) {
    if (event_index == fatal_event_index_) [[unlikely]] {
      throw_earlier_failure(Input(input));
    }
    const auto dispatch_input = [&]() __attribute__((always_inline)) {
      context_.begin_input(input.delivery_time);
      if (input.source == InputSource::kFeed) {
        dispatch_market_event(*input.event, input.ends_snapshot);
      } else if (input.source == InputSource::kReport) {
        dispatch_report(*input.report);
      } else {
        dispatch_timer(input.timer_id);
      }
    };
    monitor_.current_call.store(event_index, std::memory_order_relaxed);
    try {
      dispatch_input();
    } catch (...) {
      throw_callback_failure(Input(input));  // The copy lets `input` stay in registers unless the strategy fails.
    }
    monitor_.end_call();
  }
  void stop_strategy();
  // Returns nullopt if the strategy has no on_save, if a chain of timers is open, or if the session is about to halt.
  std::optional<Bytes> save_state();
  // Replaces start_strategy.
  void restore_state(ByteSpan state);

  TradingContext& get_context() { return context_; }

 private:
  [[gnu::always_inline]] void dispatch_market_event(const MarketEvent& feed_event, bool ends_snapshot) {
    using enum MarketEventType;
    if (feed_event.key < first_live_key_) [[unlikely]] {
      return dispatch_snapshot_event(feed_event, ends_snapshot);
    }
    MarketEvent event = feed_event;
    const auto& instrument = context_.apply_market_event(event);
    if (feed_event.type >= kListing) [[unlikely]] {
      if (feed_event.type != kOther) strategy_->on_market_status(context_, event);
    } else if (feed_event.quantity != 0 || has_normalization_v1_) {
      // A callback can add an instrument, which invalidates the reference.
      const bool is_trade_subscribed = instrument.is_trade_subscribed;
      if (instrument.is_book_subscribed && feed_event.type <= kAuctionExecution)
        strategy_->on_book_update(context_, event);
      if (feed_event.type >= kExecution && feed_event.type != kAuctionExecution && is_trade_subscribed &&
          (has_traded_shares(feed_event) || has_normalization_v1_)) {
        strategy_->on_trade(context_, event);
      }
    }
  }

  void call_strategy(CallKind kind, const std::function<void()>& call);
  // Converts the current exception.
  [[noreturn]] void throw_callback_failure(const Input& input);
  [[noreturn]] void throw_earlier_failure(const Input& input) const;
  void dispatch_timer(TimerId timer_id);
  void dispatch_snapshot_event(MarketEvent event, bool ends_snapshot);
  void dispatch_report(const ReportInput& input);

  TradingContext context_;
  std::unique_ptr<Strategy> strategy_;
  CallMonitor& monitor_;
  std::uint64_t fatal_event_index_;  // The session halts before this event, if the fatal call has not occurred by then.
  TimerChainLimit timer_chains_;
  TapeKey first_live_key_;  // Earlier events are a late joiner's snapshot.
  // That version had callbacks for messages without shares, and during a snapshot.
  bool has_normalization_v1_;
};

}  // namespace lomond
