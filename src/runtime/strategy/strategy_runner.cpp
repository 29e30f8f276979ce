#include "runtime/strategy/strategy_runner.h"

#include <emmintrin.h>

#include <bit>

#include "base/codec.h"
#include "book/event_rules.h"
#include "runtime/strategy/clock_shift.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxExceptionTextSize = 16 << 10;

// Keeps both ends of a long text, because a Python traceback has its message last.
std::string truncate_exception_text(std::string_view text) {
  if (text.size() <= kMaxExceptionTextSize) return std::string(text);
  const auto align_to_character = [text](std::size_t offset) {
    const auto is_continuation_byte = [](char byte) { return (byte & 0xC0) == 0x80; };
    for (int count = 0; count < 3 && is_continuation_byte(text[offset]); ++count) --offset;
    return offset;
  };
  const std::size_t head_size = align_to_character(kMaxExceptionTextSize / 2);
  const std::size_t tail_offset = align_to_character(text.size() - kMaxExceptionTextSize / 2);
  return fmt::format("{} [{} bytes omitted] {}", text.substr(0, head_size), tail_offset - head_size,
                     text.substr(tail_offset));
}

void (*file_use_check)() = nullptr;

// Returns the first event index from first_index on that file_use_check precedes. It is the same in every process.
std::uint64_t get_file_check_index(std::uint64_t first_index) {
  constexpr std::uint64_t kMinIndex = 1 << 8, kMaxInterval = 1 << 20;
  if (first_index <= kMaxInterval) return std::bit_ceil(std::max(first_index, kMinIndex));
  return (first_index + kMaxInterval - 1) / kMaxInterval * kMaxInterval;
}

bool has_invalid_file_use() try {
  if (file_use_check != nullptr) file_use_check();
  return false;
} catch (const HaltError&) {
  return true;
}

// Converts the current exception, which ended the monitor's current call. Rethrows an InfrastructureError.
HaltError convert_call_failure(CallMonitor& monitor, const std::string& call) {
  exit_if_clock_was_shifted();
  const std::string_view prefix = monitor.has_failed_allocation != 0 ? kFailedAllocationPrefix : "";
  try {
    if (file_use_check != nullptr) file_use_check();
    throw;
  } catch (const InfrastructureError&) {
    monitor.end_call();
    throw;
  } catch (const HaltError& error) {
    monitor.end_call();
    return HaltError(error.get_cause(), "{}, in {}", error.what(), call);
  } catch (const std::bad_alloc& error) {
    // Like an exceeded limit, it can occur at another event on each path, so is_exception_or_crash must not match it.
    const std::string text = truncate_exception_text(error.what());
    monitor.end_call();
    return HaltError(HaltCause::kStrategyFailure, "the strategy could not allocate memory, in {}: {}", call, text);
  } catch (const std::exception& error) {
    const std::string text = truncate_exception_text(error.what());  // what() can be the strategy's code too.
    monitor.end_call();
    return HaltError(HaltCause::kStrategyFailure, "{}exception in {}: {}", prefix, call, text);
  } catch (...) {
    monitor.end_call();
    return HaltError(HaltCause::kStrategyFailure, "{}exception of unknown type in {}", prefix, call);
  }
}

HaltError make_fatal_call_error(const CallMonitor& monitor, const std::string& call) {
  return HaltError(monitor.fatal_cause, "{}, in {}", monitor.fatal_reason.data(), call);
}

// A strategy's load of both prices would otherwise span two stores of the event's copy, and wait for them.
[[gnu::always_inline]] inline void copy_quote(const MarketEvent& source, MarketEvent& target) {
  constexpr std::size_t kOffset = offsetof(MarketEvent, bid_price);
  __m128i quote = _mm_loadu_si128(reinterpret_cast<const __m128i*>(reinterpret_cast<const char*>(&source) + kOffset));
  asm("" : "+x"(quote));  // The compiler would omit the store.
  _mm_storeu_si128(reinterpret_cast<__m128i*>(reinterpret_cast<char*>(&target) + kOffset), quote);
}

Timestamp get_origin_time(const Input& input) {
  if (input.source == InputSource::kTimer) return input.timer_due_time;
  return input.source == InputSource::kReport ? input.report->report.timestamp : get_key_time(input.event->key);
}

}  // namespace

std::unique_ptr<Strategy> construct_strategy(const std::function<std::unique_ptr<Strategy>()>& create_strategy,
                                             CallMonitor& monitor) {
  constexpr CallId kCall = make_call_id(CallKind::kConstructor, 0);
  if (monitor.fatal_call == CallMonitor::kFirstCall) {
    throw HaltError(monitor.fatal_cause, "{}", monitor.fatal_reason.data());
  }
  if (monitor.fatal_call == kCall) throw make_fatal_call_error(monitor, describe_call(kCall));
  monitor.begin_call(kCall);
  try {
    std::unique_ptr<Strategy> strategy = create_strategy();
    monitor.end_call();
    return strategy;
  } catch (const InputError& error) {
    exit_if_clock_was_shifted();
    monitor.end_call();
    throw HaltError(HaltCause::kStrategyFailure, "{}", truncate_exception_text(error.what()));
  } catch (...) {
    throw convert_call_failure(monitor, describe_call(kCall));
  }
}

void set_file_use_check(void (*check)()) { file_use_check = check; }

void destroy_strategy(std::unique_ptr<Strategy> strategy, std::uint64_t input_count, CallMonitor& monitor) {
  monitor.begin_call(make_call_id(CallKind::kDestructor, input_count));
  strategy.reset();
  monitor.end_call();
}

StrategyRunner::StrategyRunner(const SessionHeader& header, std::unique_ptr<Strategy> strategy, CallMonitor& monitor)
    : context_(header.config, header.rules),
      strategy_(std::move(strategy)),
      monitor_(monitor),
      fatal_event_index_(get_call_event_index(monitor.fatal_call)),
      first_live_key_(header.config.strategy.start_time > 0 ? get_last_key_at(header.config.strategy.start_time) + 1
                                                            : 0) {
  context_.set_failed_check_handler([&monitor](const Output& check) {
    record_failed_check(CallMonitor::FailedCheckRecord::from_output(monitor.current_call, check));
  });
}

StrategyRunner::~StrategyRunner() { destroy_strategy(std::move(strategy_), context_.get_input_count(), monitor_); }

void StrategyRunner::call_strategy(CallKind kind, const std::function<void()>& call) {
  const std::uint64_t event_index = context_.get_input_count();
  const CallId call_id = make_call_id(kind, event_index);
  if (call_id == monitor_.fatal_call || (kind == CallKind::kStop && event_index >= fatal_event_index_)) {
    restore_fatal_check();
    throw make_fatal_call_error(monitor_, describe_call(monitor_.fatal_call));
  }
  monitor_.begin_call(call_id);
  try {
    call();
    if (file_use_check != nullptr && (kind == CallKind::kStart || kind == CallKind::kStop)) file_use_check();
    context_.check_output_rate();
  } catch (...) {
    throw convert_call_failure(monitor_, describe_call(call_id));
  }
  monitor_.end_call();
}

void StrategyRunner::throw_callback_failure(const Input& input) {
  throw InputHaltError(convert_call_failure(monitor_, "the callback for " + describe_input(input)));
}

void StrategyRunner::throw_earlier_failure(const Input& input) {
  const CallId call = monitor_.fatal_call;
  const bool is_callback = get_call_kind(call) == CallKind::kInput;
  if (is_callback) context_.begin_input(input.delivery_time, get_origin_time(input));  // It is the time of the halt.
  restore_fatal_check();
  if (!is_callback) throw make_fatal_call_error(monitor_, describe_call(call));
  throw InputHaltError(make_fatal_call_error(monitor_, "the callback for " + describe_input(input)));
}

// This process omits the fatal call, so it takes that call's failed check from an earlier process.
void StrategyRunner::restore_fatal_check() {
  const CallMonitor::FailedCheckRecord check = monitor_.failed_check;
  if (check.call == monitor_.fatal_call)
    context_.add_failed_check(check.get_name(), check.symbol, check.believed_position, check.actual_position);
}

void StrategyRunner::dispatch_market_event(const MarketEvent& feed_event) {
  MarketEvent event = feed_event;
  const auto& instrument = context_.apply_market_event(event);
  if (event.type >= MarketEventType::kListing) {
    if (event.type != MarketEventType::kOther) strategy_->on_market_status(context_, event);
  } else if (has_traded_shares(event)) {
    call_market_callbacks(event, instrument.is_book_subscribed, instrument.is_trade_subscribed);
  } else {
    dispatch_empty_event(event, instrument);
  }
}

void StrategyRunner::dispatch_empty_event(const MarketEvent& event, const TradingContext::Instrument& instrument) {
  if (event.quantity != 0) call_market_callbacks(event, instrument.is_book_subscribed, false);
}

void StrategyRunner::deliver_input(const Input& input, std::uint64_t event_index) {
  if (event_index == fatal_event_index_) throw_earlier_failure(input);
  monitor_.set_current_call(event_index);
  try {
    context_.begin_input(input.delivery_time, get_origin_time(input));
    if (file_use_check != nullptr && get_file_check_index(event_index) == event_index) file_use_check();
    if (input.source == InputSource::kReport) {
      dispatch_report(*input.report);
    } else if (input.source == InputSource::kTimer) {
      dispatch_timer(input.timer_id, input.is_periodic_timer);
    } else if (input.event->key < first_live_key_) {
      dispatch_snapshot_event(*input.event, input.ends_snapshot);
    } else {
      dispatch_market_event(*input.event);
    }
    context_.check_output_rate();
  } catch (...) {
    throw_callback_failure(input);
  }
  monitor_.end_call();
}

// Its own function keeps the loop's state in registers.
template <bool kHasStamps>
[[gnu::noinline]] void StrategyRunner::dispatch_feed_run(FeedRun& run, CallId next_call) {
  std::atomic<CallId>& current_call = monitor_.current_call;
  run.consume_events([&](const MarketEvent& feed_event, Timestamp time) __attribute__((always_inline)) {
    current_call.store(next_call++, std::memory_order_relaxed);
    kHasStamps ? context_.begin_input(time, get_key_time(feed_event.key)) : context_.begin_unstamped_input(time);
    if (const InstrumentId id = context_.apply_quantity_change(feed_event); id != kNoInstrument) [[likely]] {
      MarketEvent event = feed_event;
      copy_quote(feed_event, event);
      event.instrument_id = id;
      strategy_->on_book_update(context_, event);
    } else {
      dispatch_market_event(feed_event);
    }
    if (context_.get_outputs().empty()) [[likely]]
      return true;
    context_.check_output_rate();
    return false;
  });
}

void StrategyRunner::consume_feed_run(FeedRun& run, std::uint64_t first_index) {
  const auto get_next_input = [&] {
    return Input{.delivery_time = run.get_next_time(), .event = run.events[run.count]};
  };
  if (first_index == fatal_event_index_) throw_earlier_failure(get_next_input());
  run.events = run.events.first(std::min(run.events.size(), fatal_event_index_ - first_index));
  monitor_.set_current_call(first_index);
  try {
    if (file_use_check != nullptr) [[unlikely]] {
      run.events = run.events.first(std::min(run.events.size(), get_file_check_index(first_index + 1) - first_index));
      if (get_file_check_index(first_index) == first_index && has_invalid_file_use()) {
        const Input input = get_next_input();
        context_.begin_input(input.delivery_time, get_origin_time(input));
        file_use_check();
      }
    }
    context_.has_stamps() ? dispatch_feed_run<true>(run, first_index) : dispatch_feed_run<false>(run, first_index);
  } catch (...) {
    throw_callback_failure(get_next_input());
  }
  monitor_.end_call();
}

void StrategyRunner::dispatch_timer(TimerId timer_id, bool is_periodic) {
  context_.apply_timer_event(timer_id, is_periodic);
  strategy_->on_timer(context_, timer_id);
  timer_chains_.check_timer_outputs(timer_id, context_.get_time(), context_.get_outputs(),
                                    context_.get_overdue_input_count());
}

void StrategyRunner::start_strategy() {
  call_strategy(CallKind::kStart, [&] { strategy_->on_start(context_); });
}

void StrategyRunner::stop_strategy() {
  call_strategy(CallKind::kStop, [&] { strategy_->on_stop(context_); });
}

std::optional<Bytes> StrategyRunner::save_state() {
  if (monitor_.fatal_call != CallMonitor::kNoCall || timer_chains_.has_open_chain(context_.get_time()))
    return std::nullopt;
  std::optional<std::string> state;
  call_strategy(CallKind::kSave, [&] { state = strategy_->on_save(); });
  // A process that loaded this checkpoint would not notice the invalid use.
  if (state && has_invalid_file_use()) return std::nullopt;
  return state ? std::optional(encode_value(context_.save_state(), *state)) : std::nullopt;
}

void StrategyRunner::restore_state(ByteSpan state) {
  Decoder decoder(state);
  context_.restore_state(decoder.read<ByteSpan>());
  const std::string_view strategy_state = to_text(decoder.read<ByteSpan>());
  call_strategy(CallKind::kLoad, [&] { strategy_->on_load(strategy_state); });
}

void StrategyRunner::dispatch_snapshot_event(MarketEvent event, bool ends_snapshot) {
  context_.apply_snapshot_event(event);
  if (!ends_snapshot) return;
  for (const MarketEvent& status : context_.complete_snapshot()) strategy_->on_market_status(context_, status);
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
