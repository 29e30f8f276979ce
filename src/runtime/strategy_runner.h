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
};

class StrategyRunner {
 public:
  StrategyRunner(const SessionConfig& config, std::unique_ptr<Strategy> strategy, CallMonitor& monitor);

  // These throw HaltError if the strategy throws or floods. Outputs accumulate in the context.
  void start_strategy();
  void deliver_input(const Input& input, std::uint64_t event_index);
  void stop_strategy();
  // Returns nullopt if the strategy has no on_save.
  std::optional<Bytes> save_state();
  // Replaces start_strategy.
  void restore_state(ByteSpan state);

  TradingContext& get_context() { return context_; }

 private:
  template <typename Call, typename Describe>
  void call_strategy(std::uint64_t call_id, Call call, Describe describe_call);
  void dispatch_market_event(MarketEvent event);
  void dispatch_report(const ReportInput& input);

  TradingContext context_;
  std::unique_ptr<Strategy> strategy_;
  CallMonitor& monitor_;
  TapeKey first_live_key_;  // Earlier events are a late joiner's snapshot.
};

}  // namespace lomond
