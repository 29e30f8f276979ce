// Calls a strategy. It is the only caller, on every path.
#pragma once

#include <functional>
#include <memory>

#include "runtime/delivery/feed_run.h"
#include "runtime/delivery/input.h"
#include "runtime/strategy/call_monitor.h"
#include "runtime/strategy/timer_chain_limit.h"
#include "runtime/strategy/trading_context.h"

namespace lomond {

// `check` runs after on_start, on_save, on_stop and each exception of the strategy, and before the events of certain
// indices. It may throw HaltError.
void set_file_use_check(void (*check)());

// Returns create_strategy(), which `monitor` shows as a call. Throws HaltError if it throws.
std::unique_ptr<Strategy> construct_strategy(const std::function<std::unique_ptr<Strategy>()>& create_strategy,
                                             CallMonitor& monitor);
// Destroys a strategy that has handled input_count inputs, which `monitor` shows as a call.
void destroy_strategy(std::unique_ptr<Strategy> strategy, std::uint64_t input_count, CallMonitor& monitor);

class StrategyRunner {
 public:
  StrategyRunner(const SessionHeader& header, std::unique_ptr<Strategy> strategy, CallMonitor& monitor);
  virtual ~StrategyRunner();

  // These throw HaltError if the strategy throws or floods. Outputs accumulate in the context.
  void start_strategy();
  void deliver_input(const Input& input, std::uint64_t event_index);
  // Consumes a run that has events, up to the first one with outputs. Then calls on_end, also before it throws.
  void deliver_feed_run(FeedRun& run, std::uint64_t first_index, const auto& on_end) {
    try {
      consume_feed_run(run, first_index);
    } catch (...) {
      on_end();
      throw;
    }
    on_end();
  }
  void stop_strategy();
  // Returns nullopt if the strategy has no on_save, if a chain of timers is open, or if the session is about to halt.
  std::optional<Bytes> save_state();
  // Replaces start_strategy.
  void restore_state(ByteSpan state);

  TradingContext& get_context() { return context_; }

 protected:
  // These take the events that are rare enough for earlier rules to differ: those of a late joiner's snapshot, and
  // order messages and trades that lack shares or a valid price. The latter has been applied to the context.
  virtual void dispatch_snapshot_event(MarketEvent event, bool ends_snapshot);
  virtual void dispatch_empty_event(const MarketEvent& event, const TradingContext::Instrument& instrument);

  // Makes the subscribed callbacks for an order message or a trade.
  void call_market_callbacks(const MarketEvent& event, bool is_book_subscribed, bool is_trade_subscribed) {
    using enum MarketEventType;
    const MarketEventType type = event.type;
    if (is_book_subscribed && type <= kAuctionExecution) strategy_->on_book_update(context_, event);
    if (type >= kExecution && type != kAuctionExecution && is_trade_subscribed) strategy_->on_trade(context_, event);
  }

  TradingContext context_;
  std::unique_ptr<Strategy> strategy_;

 private:
  void consume_feed_run(FeedRun& run, std::uint64_t first_index);
  template <bool kHasStamps>
  void dispatch_feed_run(FeedRun& run, CallId next_call);
  void dispatch_market_event(const MarketEvent& feed_event);
  void call_strategy(CallKind kind, const std::function<void()>& call);
  // Converts the current exception.
  [[noreturn]] void throw_callback_failure(const Input& input);
  [[noreturn]] void throw_earlier_failure(const Input& input);
  void restore_fatal_check();
  void dispatch_timer(TimerId timer_id, bool is_periodic);
  void dispatch_report(const ReportInput& input);

  CallMonitor& monitor_;
  std::uint64_t fatal_event_index_;  // The session halts before this event, if the fatal call has not occurred by then.
  TimerChainLimit timer_chains_;
  TapeKey first_live_key_;  // Earlier events are a late joiner's snapshot.
};

}  // namespace lomond
