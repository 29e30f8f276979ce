#include "runtime/strategy/trading_context.h"

#include "base/codec.h"
#include "base/log.h"
#include "base/text/units.h"
#include "runtime/delivery/input.h"
#include "runtime/strategy/call_monitor.h"
#include "runtime/stream/check_subjects.h"
#include "runtime/stream/halt_error.h"
#include "venue/report_codes.h"

namespace lomond {
namespace {
constexpr std::size_t kMaxSignalNameSize = 64;
constexpr Duration kMaxTimerValue = kNever / 4;

struct LateTimer {
  TimerId timer_id = 0;
  Duration lateness = 0;
};

void check_flood_limit(std::uint64_t count, std::uint64_t limit, const char* noun) {
  if (count > limit)
    throw HaltError(HaltCause::kStrategyFailure, "flood: more than {} {} within one second", limit, noun);
}

}  // namespace

TradingContext::TradingContext(const SessionConfig& config, const RuleVersions& rules)
    : strategy_(config.strategy),
      clock_offset_(config.environment.clock_offset),
      has_stamps_(config.has_stamps()),
      random_key_(hash_bytes(to_bytes(strategy_.get_random_name()), strategy_.seed)),
      state_{.time = strategy_.start_time, .portfolio = Portfolio(rules.valuation)} {
  for (const Symbol symbol : strategy_.symbols.symbols) intern_symbol(symbol);
  for (const StartingPosition& position : strategy_.starting_positions) {
    const InstrumentId id = intern_symbol(position.symbol);
    state_.portfolio.set_starting_position(state_.instruments[id].holding, position.quantity, position.price);
  }
}

const TradingContext::Instrument& TradingContext::apply_market_event(MarketEvent& event) {
  apply_status(event);
  if (event.instrument_id == kNoInstrument) return market_wide_;
  Instrument& instrument = state_.instruments[event.instrument_id];
  copy_quote(event, instrument);
  instrument.is_settled = false;
  if (event.type == MarketEventType::kAuctionTrade) {
    state_.portfolio.apply_cross(instrument.holding, event);
  } else if (event.type > MarketEventType::kAuctionTrade) {
    update_valuation(instrument);
  } else if (!instrument.is_valuation_suspended) {
    instrument.is_settled = state_.portfolio.apply_event(instrument.holding, event) && instrument.is_book_subscribed &&
                            !state_.is_depth_subscribed;
  }
  if (state_.is_depth_subscribed) depth_.apply_event(event);
  return instrument;
}

[[gnu::always_inline]] inline void TradingContext::apply_status(MarketEvent& event) {
  if (event.type == MarketEventType::kListing) apply_listing(event);
  event.instrument_id = find_instrument_id(event.instrument_id);
  if (event.type == MarketEventType::kTradingAction && event.instrument_id != kNoInstrument) {
    state_.instruments[event.instrument_id].is_valuation_suspended = state_.portfolio.suspends_valuation(event);
  } else if (event.type == MarketEventType::kSystemEvent) {
    apply_system_event(event.get_code());
  }
}

void TradingContext::apply_system_event(char code) {
  const bool has_opened = state_.portfolio.apply_system_event(code);
  for (Instrument& instrument : state_.instruments) {
    instrument.is_settled = false;
    if (!has_opened) continue;
    Portfolio::begin_market_hours(instrument.holding);
    update_valuation(instrument);
  }
}

void TradingContext::update_valuation(Instrument& instrument) {
  if (instrument.is_valuation_suspended) return;
  state_.portfolio.apply_quote(instrument.holding, instrument.bid_price, instrument.ask_price);
}

void TradingContext::apply_snapshot_event(MarketEvent event) {
  apply_status(event);
  if (event.type >= MarketEventType::kListing) state_.snapshot_statuses.push_back(event);
  if (event.instrument_id == kNoInstrument) return;
  state_.snapshot_quotes.resize(state_.instruments.size());
  state_.snapshot_quotes[event.instrument_id] = event;
  if (state_.is_depth_subscribed) depth_.apply_event(event);
}

std::vector<MarketEvent> TradingContext::complete_snapshot() {
  const std::vector<MarketEvent> quotes = std::exchange(state_.snapshot_quotes, {});
  for (std::size_t id = 0; id < quotes.size(); ++id) {
    copy_quote(quotes[id], state_.instruments[id]);
    update_valuation(state_.instruments[id]);
  }
  for (MarketEvent& status : state_.snapshot_statuses) {
    if (status.instrument_id != kNoInstrument) copy_quote(quotes[status.instrument_id], status);
  }
  return std::exchange(state_.snapshot_statuses, {});
}

OrderEvent TradingContext::apply_report(const ReportInput& input) {
  const OrderEvent event = orders_.apply_report(input);
  if (is_end_of_day(input.report)) state_.is_closed = true;
  if (event.type == ReportType::kFilled) {
    state_.portfolio.apply_fill(state_.instruments[event.instrument_id].holding, event.side, event.price,
                                event.quantity,
                                event.code == liquidity_flag::kAdded ? strategy_.maker_fee : strategy_.taker_fee);
  }
  return event;
}

void TradingContext::apply_timer_event(TimerId timer_id, bool is_periodic) {
  if (is_input_overdue()) --overdue_input_count_;  // begin_input does not know the source.
  // Those that the inputs of an outage have set can share one due time, so their outputs count as if it had not
  // occurred. Each one-shot timer has already counted as an output.
  if (const auto late_timer = timer_lateness_.extract(timer_id)) {
    origin_time_ -= late_timer.mapped();
    late_input_count_ = state_.input_count;
  }
  if (has_stamps_ && !is_periodic) return;
  count_event(state_.timer_window);
  check_flood_limit(state_.timer_window.count, kMaxTimerEventsPerSecond, "timer events");
}

void TradingContext::check_output_rate() const {
  const RateWindow& window = is_in_late_timer() ? late_output_window_ : state_.output_window;
  check_flood_limit(window.count, kMaxOutputsPerSecond, "orders, timer commands and signals");
}

Bytes TradingContext::save_state() const {
  std::vector<LateTimer> late_timers;
  for (const auto& [timer_id, lateness] : timer_lateness_) late_timers.push_back({timer_id, lateness});
  return encode_value(state_, orders_.save_state(), depth_.save_state(), late_timers, overdue_input_count_,
                      late_output_window_, late_input_count_);
}

void TradingContext::restore_state(ByteSpan state) {
  Decoder decoder(state);
  decoder.read_into(state_);
  orders_.restore_state(decoder.read<ByteSpan>());
  depth_.restore_state(decoder.read<ByteSpan>());
  std::vector<LateTimer> late_timers;
  if (!decoder.is_at_end()) decoder.read_into(late_timers, overdue_input_count_);       // Since checkpoint version 7.
  if (!decoder.is_at_end()) decoder.read_into(late_output_window_, late_input_count_);  // Since version 8.
  for (const auto& [timer_id, lateness] : late_timers) timer_lateness_[timer_id] = lateness;
  for (std::size_t id = 0; id < state_.instruments.size(); ++id) {
    ids_by_symbol_[state_.instruments[id].symbol.get_bits()] = static_cast<InstrumentId>(id);
  }
}

InstrumentId TradingContext::get_instrument_id(std::string_view symbol) {
  if (symbol.empty() || symbol.size() > sizeof(Symbol)) {
    throw std::invalid_argument(fmt::format("symbol '{}' must have 1 to {} characters", symbol, sizeof(Symbol)));
  }
  return intern_symbol(Symbol(symbol));
}

Symbol TradingContext::get_symbol(InstrumentId instrument_id) const {
  return state_.instruments[check_instrument(instrument_id)].symbol;
}

void TradingContext::subscribe_book(InstrumentId instrument_id, bool is_enabled) {
  Instrument& instrument = state_.instruments[check_instrument(instrument_id)];
  instrument.is_book_subscribed = is_enabled;
  instrument.is_settled = false;
}

void TradingContext::subscribe_trades(InstrumentId instrument_id, bool is_enabled) {
  state_.instruments[check_instrument(instrument_id)].is_trade_subscribed = is_enabled;
}

void TradingContext::subscribe_depth() {
  if (state_.input_count > 0) throw std::logic_error("subscribe_depth is valid only in on_start");
  state_.is_depth_subscribed = true;
}

PriceLevel TradingContext::get_best_bid(InstrumentId instrument_id) const {
  const Instrument& instrument = state_.instruments[check_instrument(instrument_id)];
  return {instrument.bid_price, instrument.bid_quantity};
}

PriceLevel TradingContext::get_best_ask(InstrumentId instrument_id) const {
  const Instrument& instrument = state_.instruments[check_instrument(instrument_id)];
  return {instrument.ask_price, instrument.ask_quantity};
}

std::vector<PriceLevel> TradingContext::get_book(InstrumentId instrument_id, Side side, std::size_t level_count) const {
  return get_depth().get_levels(check_instrument(instrument_id), side,
                                state_.snapshot_quotes.empty() ? level_count : 0);
}

Quantity TradingContext::get_quantity_ahead(ClientOrderId client_order_id) const {
  const Order* order = orders_.find_order(client_order_id);
  if (order == nullptr) throw std::invalid_argument(fmt::format("order {} is not open", client_order_id));
  const Quantity quantity = get_depth().get_quantity_before(*order, orders_.get_priority_time(client_order_id));
  return state_.snapshot_quotes.empty() ? quantity : 0;
}

ClientOrderId TradingContext::submit_order(const OrderRequest& request) {
  if (state_.is_closed) return 0;
  const OrderOutput order = orders_.submit_order(request, get_symbol(request.instrument_id));
  add_output(order);
  return order.client_order_id;
}

bool TradingContext::modify_order(ClientOrderId client_order_id, Price price, Quantity quantity) {
  return !state_.is_closed && add_order_output(orders_.modify_order(client_order_id, price, quantity));
}

bool TradingContext::reduce_order(ClientOrderId client_order_id, Quantity quantity) {
  return !state_.is_closed && add_order_output(orders_.reduce_order(client_order_id, quantity));
}

void TradingContext::cancel_all_orders(InstrumentId instrument_id) {
  for (const Order& order : orders_.get_open_orders(instrument_id)) cancel_order(order.client_order_id);
}

std::vector<Order> TradingContext::get_open_orders(InstrumentId instrument_id) const {
  return orders_.get_open_orders(instrument_id);
}

Quantity TradingContext::get_position(InstrumentId instrument_id) const {
  return state_.instruments[check_instrument(instrument_id)].holding.position;
}

Money TradingContext::get_profit() const { return state_.portfolio.get_profit(); }

TimerId TradingContext::set_timer(Timestamp deadline, Duration period) {
  if (period < 0) throw std::invalid_argument(fmt::format("timer period={} is negative", period));
  add_output(TimerOutput{++state_.last_timer_id, std::clamp(deadline, -kMaxTimerValue, kMaxTimerValue),
                         std::min(period, kMaxTimerValue)});
  if (period == 0 && state_.input_count > 0 && is_input_overdue())
    timer_lateness_[state_.last_timer_id] = state_.time - origin_time_;
  return state_.last_timer_id;
}

void TradingContext::cancel_timer(TimerId timer_id) {
  timer_lateness_.erase(timer_id);
  add_output(TimerOutput{.timer_id = timer_id, .is_cancel = true});
}

std::uint64_t TradingContext::draw_random() { return lomond::draw_random(random_key_, state_.random_count++); }

void TradingContext::record_signal(std::string_view name, double value) {
  if (name.size() > kMaxSignalNameSize) {
    throw std::invalid_argument(
        fmt::format("signal name has {} bytes; the limit is {}", name.size(), kMaxSignalNameSize));
  }
  add_output(SignalOutput{std::string(name), std::bit_cast<std::uint64_t>(value)});
}

void TradingContext::write_log(std::string_view message) {
  log_info("{} {}", format_time_of_day(state_.time), message);
}

void TradingContext::check_position(InstrumentId instrument_id, Quantity quantity) {
  const Instrument& instrument = state_.instruments[check_instrument(instrument_id)];
  ++state_.checks.position_checks;
  add_check_subject(state_.checks.subjects, {}, instrument.symbol);
  if (quantity != instrument.holding.position)
    add_failed_check({}, instrument.symbol, quantity, instrument.holding.position);
}

void TradingContext::check_invariant(bool condition, std::string_view name) {
  name = name.substr(0, kMaxInvariantNameSize);
  ++state_.checks.invariant_checks;
  add_check_subject(state_.checks.subjects, name, {});
  if (!condition) add_failed_check(name);
}

// A wrong position stays wrong, so its later checks are only counted.
void TradingContext::add_failed_check(std::string_view name, Symbol symbol, Quantity believed_position,
                                      Quantity actual_position) {
  if (state_.checks.failed_checks++ > 0) return;
  const FailedCheck check{std::string(name), symbol, believed_position, actual_position};
  if (on_failed_check_) on_failed_check_({state_.input_count, state_.time, check});
  add_output(check);
}

InstrumentId TradingContext::intern_symbol(Symbol symbol) {
  if (const auto found = ids_by_symbol_.find(symbol.get_bits()); found != ids_by_symbol_.end()) return found->second;
  const auto id = static_cast<InstrumentId>(state_.instruments.size());
  if (id == kNoInstrument) throw std::length_error(fmt::format("a strategy can name at most {} instruments", id));
  state_.instruments.push_back({symbol});
  return ids_by_symbol_[symbol.get_bits()] = id;
}

void TradingContext::apply_listing(const MarketEvent& event) {
  auto& ids = state_.ids_by_locate;
  if (event.instrument_id >= ids.size()) ids.resize(event.instrument_id + 1, kNoInstrument);
  // A locate keeps the symbol of its first listing, and locate 0 has none.
  if (event.instrument_id != 0 && ids[event.instrument_id] == kNoInstrument) {
    ids[event.instrument_id] = intern_symbol(event.get_symbol());
  }
}

InstrumentId TradingContext::check_instrument(InstrumentId instrument_id) const {
  if (instrument_id >= state_.instruments.size()) [[unlikely]] {
    throw std::out_of_range(
        fmt::format("instrument_id={} is not below instrument_count={}", instrument_id, state_.instruments.size()));
  }
  return instrument_id;
}

const DepthBook& TradingContext::get_depth() const {
  if (!state_.is_depth_subscribed) throw std::logic_error("book depth needs subscribe_depth in on_start");
  return depth_;
}

// On the wall clock, all inputs of an outage have one delivery time: first its feed events, and then its timers.
void TradingContext::count_event(RateWindow& window) const {
  const Timestamp time = has_stamps_ ? origin_time_ : state_.time;
  if (time >= window.end_time || time < window.end_time - 2 * kSecond) window = {time + kSecond, 0};
  ++window.count;
}

bool TradingContext::add_order_output(const std::optional<OrderOutput>& order) {
  if (order) add_output(*order);
  return order.has_value();
}

void TradingContext::add_output(decltype(Output::command) command) {
  RateWindow& window = is_in_late_timer() ? late_output_window_ : state_.output_window;
  count_event(window);
  // The first output of a flood is kept, because the runner checks only calls that have outputs.
  if (window.count <= kMaxOutputsPerSecond + 1 || std::holds_alternative<FailedCheck>(command))
    outputs_.push_back({state_.input_count, state_.time, std::move(command)});
  check_output_rate();
}

}  // namespace lomond
