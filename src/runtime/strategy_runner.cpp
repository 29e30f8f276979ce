#include "runtime/strategy_runner.h"

#include "base/codec.h"
#include "runtime/halt_error.h"

namespace lomond {

StrategyRunner::StrategyRunner(const SessionConfig& config, std::unique_ptr<Strategy> strategy, CallMonitor& monitor)
    : context_(config),
      strategy_(std::move(strategy)),
      monitor_(monitor),
      first_live_key_(config.strategy.start_time > 0 ? get_last_key_at(config.strategy.start_time) + 1 : 0) {}

template <typename Call, typename Describe>
void StrategyRunner::call_strategy(std::uint64_t call_id, Call call, Describe describe_call) {
  monitor_.current_call.store(call_id, std::memory_order_relaxed);
  try {
    call();
  } catch (const HaltError& error) {
    throw HaltError(error.get_cause(), "{}, in {}", error.what(), describe_call());
  } catch (const std::exception& error) {
    throw HaltError(HaltCause::kStrategyFailure, "exception in {}: {}", describe_call(), error.what());
  } catch (...) {
    throw HaltError(HaltCause::kStrategyFailure, "exception of unknown type in {}", describe_call());
  }
  monitor_.current_call.store(CallMonitor::kNoCall, std::memory_order_relaxed);
}

void StrategyRunner::start_strategy() {
  call_strategy(CallMonitor::kOtherCall, [&] { strategy_->on_start(context_); }, [] { return "on_start"; });
}

void StrategyRunner::deliver_input(const Input& input, std::uint64_t event_index) {
  const auto dispatch_input = [&] {
    if (event_index == monitor_.fatal_event_index) [[unlikely]] {
      throw HaltError(HaltCause::kStrategyFailure, "{}", monitor_.fatal_reason.data());
    }
    context_.begin_input(input.delivery_time);
    if (input.source == InputSource::kFeed) [[likely]] {
      dispatch_market_event(*input.event);
    } else if (input.source == InputSource::kReport) {
      dispatch_report(*input.report);
    } else {
      context_.apply_timer_event();
      strategy_->on_timer(context_, input.timer_id);
    }
  };
  call_strategy(event_index, dispatch_input, [&] { return "the callback for " + describe_input(input); });
}

void StrategyRunner::stop_strategy() {
  call_strategy(CallMonitor::kOtherCall, [&] { strategy_->on_stop(context_); }, [] { return "on_stop"; });
}

std::optional<Bytes> StrategyRunner::save_state() {
  std::optional<std::string> state;
  call_strategy(CallMonitor::kOtherCall, [&] { state = strategy_->on_save(); }, [] { return "on_save"; });
  return state ? std::optional(encode_value(context_.save_state(), *state)) : std::nullopt;
}

void StrategyRunner::restore_state(ByteSpan state) {
  Decoder decoder(state);
  context_.restore_state(decoder.read<ByteSpan>());
  const std::string_view strategy_state = to_text(decoder.read<ByteSpan>());
  call_strategy(CallMonitor::kOtherCall, [&] { strategy_->on_load(strategy_state); }, [] { return "on_load"; });
}

inline void StrategyRunner::dispatch_market_event(MarketEvent event) {
  using enum MarketEventType;
  const auto& instrument = context_.apply_market_event(event);
  if (event.type >= kListing) [[unlikely]] {
    if (event.type != kOther) strategy_->on_market_status(context_, event);
  } else if (event.key >= first_live_key_) {
    // A callback can add an instrument, which invalidates the reference.
    const bool is_trade = instrument.is_trade_subscribed && event.type >= kExecution && event.type != kAuctionExecution;
    if (instrument.is_book_subscribed && event.type <= kAuctionExecution) strategy_->on_book_update(context_, event);
    if (is_trade) strategy_->on_trade(context_, event);
  }
}

void StrategyRunner::dispatch_report(const ReportInput& input) {
  const OrderEvent event = context_.apply_report(input);
  switch (event.type) {
    case ReportType::kAccepted:
      strategy_->on_order_accepted(context_, event);
      break;
    case ReportType::kRejected:
      strategy_->on_order_rejected(context_, event);
      break;
    case ReportType::kReplaced:
      strategy_->on_order_updated(context_, event);
      break;
    case ReportType::kFilled:
      strategy_->on_order_filled(context_, event);
      break;
    case ReportType::kCanceled:
      strategy_->on_order_canceled(context_, event);
      if (event.code == 'T') strategy_->on_order_expired(context_, event);
      break;
    case ReportType::kSystem:
      break;
  }
  strategy_->on_order_event(context_, event);
}

}  // namespace lomond
