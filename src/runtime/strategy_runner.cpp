#include "runtime/strategy_runner.h"

#include "base/codec.h"
#include "runtime/halt_error.h"

namespace lomond {

StrategyRunner::StrategyRunner(const SessionConfig& config, std::unique_ptr<Strategy> strategy, CallMonitor& monitor)
    : context_(config),
      strategy_(std::move(strategy)),
      monitor_(monitor),
      first_live_key_(config.strategy.start_time > 0 ? get_last_key_at(config.strategy.start_time) + 1 : 0) {}

void StrategyRunner::throw_halt_error(const std::string& call) {
  try {
    throw;
  } catch (const HaltError& error) {
    throw HaltError(error.get_cause(), "{}, in {}", error.what(), call);
  } catch (const std::exception& error) {
    throw HaltError(HaltCause::kStrategyFailure, "exception in {}: {}", call, error.what());
  } catch (...) {
    throw HaltError(HaltCause::kStrategyFailure, "exception of unknown type in {}", call);
  }
}

void StrategyRunner::throw_earlier_failure() const {
  throw HaltError(HaltCause::kStrategyFailure, "{}", monitor_.fatal_reason.data());
}

void StrategyRunner::start_strategy() {
  call_strategy(CallMonitor::kOtherCall, [&] { strategy_->on_start(context_); }, [] { return "on_start"; });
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
