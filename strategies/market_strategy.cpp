#include "strategies/market_strategy.h"

namespace lomond {
namespace {

constexpr std::uint32_t kStateVersion = 2;  // Covers the state of every subclass.
constexpr Price kMaxLimitPrice = 200'000 * kDollar - kCent;
constexpr Duration kMinBackoff = kMillisecond;
constexpr Duration kMaxBackoff = 30 * kSecond;

TimeInForce read_time_in_force_parameter(const Parameters& parameters) {
  const std::string name = parameters.get_string("time_in_force", "system_hours");
  if (name != "day" && name != "system_hours") {
    throw InputError("parameter 'time_in_force' must be 'system_hours' or 'day', not '{}'", name);
  }
  return name == "day" ? kDay : kSystemHours;
}

}  // namespace

Price offset_price(Price price, Side side, std::int64_t tick_count) {
  price = std::clamp<Price>(price + get_position_sign(side) * tick_count * get_tick_size(price), 1, kMaxLimitPrice);
  const Price tick_size = get_tick_size(price);
  return (side == Side::kBuy ? price : price + tick_size - 1) / tick_size * tick_size;
}

MarketStrategy::MarketStrategy(const Parameters& parameters, Duration default_timer_period)
    : timer_period_(read_duration_parameter(parameters, "timer_period", default_timer_period, kMicrosecond)),
      time_in_force_(read_time_in_force_parameter(parameters)),
      uses_snapshot_quotes_(parameters.get_boolean("use_snapshot_quotes", true)) {}

void MarketStrategy::on_book_update(StrategyContext& context, const MarketEvent& event) {
  BestPrices& prices = prices_[event.instrument_id];
  if (event.bid_price == prices.bid && event.ask_price == prices.ask) return;
  prices = {event.bid_price, event.ask_price};
  handle_price_change(context, event.instrument_id);
}

void MarketStrategy::handle_snapshot_quotes(StrategyContext& context) {
  const auto instrument_count = static_cast<InstrumentId>(context.get_instrument_count());
  for (InstrumentId instrument_id = 0; instrument_id < instrument_count; ++instrument_id)
    handle_price_change(context, instrument_id);
}

void MarketStrategy::handle_price_change(StrategyContext& context, InstrumentId instrument_id) {
  if (is_market_closed_) return;
  if (!periodic_timer_id_) periodic_timer_id_ = context.set_timer(context.get_time() + timer_period_, timer_period_);
  on_price_change(context, instrument_id);
}

void MarketStrategy::on_market_status(StrategyContext& context, const MarketEvent& event) {
  if (is_market_closed_) return;
  if (event.type == MarketEventType::kSystemEvent && (event.get_code() == 'M' || event.get_code() == 'E')) {
    is_market_closed_ = true;
    if (periodic_timer_id_) context.cancel_timer(*periodic_timer_id_);
    if (time_in_force_ != kDay) context.cancel_all_orders();
  } else if (event.type == MarketEventType::kListing) {
    // Only a snapshot's listing has a quote. A halt may follow it, so orders wait for the snapshot's end.
    if (!uses_snapshot_quotes_ || (event.bid_price == 0 && event.ask_price == 0)) return;
    prices_[event.instrument_id] = {event.bid_price, event.ask_price};
    if (!snapshot_timer_id_) snapshot_timer_id_ = context.set_timer(context.get_time());
  } else if (event.type == MarketEventType::kTradingAction) {
    const bool is_halted = event.get_code() != 'T';
    if (is_halted == statuses_[event.instrument_id].is_halted) return;
    statuses_[event.instrument_id] = {.is_halted = is_halted};
    if (is_halted) {
      context.cancel_all_orders(event.instrument_id);
    } else {
      on_price_change(context, event.instrument_id);
    }
  }
}

void MarketStrategy::on_order_event(StrategyContext& context, const OrderEvent& event) {
  if (event.type == ReportType::kSystem) return;
  TradingStatus& status = statuses_[event.instrument_id];
  const bool is_requested_cancel = event.type == ReportType::kCanceled && event.code == 'U';
  if (event.leaves_quantity == 0 && event.type != ReportType::kFilled && !is_requested_cancel) {
    // The failures of one burst of orders count once.
    if (context.get_time() >= status.retry_time) {
      status.backoff = std::clamp(2 * status.backoff, kMinBackoff, kMaxBackoff);
      status.retry_time = context.get_time() + status.backoff;
    }
  } else if (event.type != ReportType::kAccepted) {
    status.backoff = 0;
  }
  on_report(context, event);
}

void MarketStrategy::on_timer(StrategyContext& context, TimerId timer_id) {
  if (is_market_closed_) return;
  if (timer_id == periodic_timer_id_) return on_periodic_timer(context);
  if (timer_id == snapshot_timer_id_) return handle_snapshot_quotes(context);
  // Timers fire almost in creation order, so the search ends near the front.
  const auto timer = std::ranges::find(one_shot_timers_, timer_id, &OneShotTimer::timer_id);
  if (timer == one_shot_timers_.end()) throw Error("timer_id {} fired but is not set", timer_id);
  const InstrumentId instrument_id = timer->instrument_id;
  one_shot_timers_.erase(timer);
  on_one_shot_timer(context, instrument_id);
}

std::optional<std::string> MarketStrategy::on_save() const {
  Bytes state;
  Encoder encoder(state);
  encoder.write(kStateVersion, prices_, statuses_, one_shot_timers_, periodic_timer_id_, snapshot_timer_id_,
                is_market_closed_);
  save_state(encoder);
  return std::string(to_text(state));
}

void MarketStrategy::on_load(std::string_view state) {
  Decoder decoder(to_bytes(state));
  const auto version = decoder.read<std::uint32_t>();
  if (version != kStateVersion) throw Error("the strategy state has version {}, expected {}", version, kStateVersion);
  decoder.read_into(prices_, statuses_, one_shot_timers_, periodic_timer_id_, snapshot_timer_id_, is_market_closed_);
  load_state(decoder);
}

bool MarketStrategy::is_tradable(const StrategyContext& context, InstrumentId instrument_id) {
  const auto [bid, ask] = prices_[instrument_id];
  const TradingStatus& status = statuses_[instrument_id];
  return bid > 0 && ask > bid && !is_market_closed_ && !status.is_halted && context.get_time() >= status.retry_time;
}

ClientOrderId MarketStrategy::take_liquidity(StrategyContext& context, InstrumentId instrument_id, Side side,
                                             Quantity quantity) {
  const Price price = offset_price(prices_[instrument_id].get_price(get_opposite_side(side)), side, 1);
  return context.submit_order({instrument_id, side, price, quantity, kImmediateOrCancel});
}

void MarketStrategy::set_one_shot_timer(StrategyContext& context, Timestamp deadline, InstrumentId instrument_id) {
  one_shot_timers_.push_back({context.set_timer(deadline), instrument_id});
}

}  // namespace lomond
