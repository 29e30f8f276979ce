// `market_maker` quotes both sides of each instrument. `clock_reader` is the same with a deliberate defect.
#include <chrono>
#include <utility>

#include "strategies/market_strategy.h"

namespace lomond {
namespace {

class MarketMaker : public MarketStrategy {
 public:
  MarketMaker(const Parameters& parameters, bool default_use_replace)
      : MarketStrategy(parameters, 100 * kMillisecond),
        quantity_(read_quantity_parameter(parameters)),
        max_position_(read_max_position_parameter(parameters)),
        improvement_ticks_(read_integer_parameter(parameters, "improvement_ticks", 1, -1'000, 1'000)),
        skew_ticks_(read_integer_parameter(parameters, "skew_ticks", 3, 0, 1'000)),
        requote_interval_(read_duration_parameter(parameters, "requote_interval", 10 * kMillisecond, 0)),
        use_replace_(parameters.get_boolean("use_replace", default_use_replace)),
        use_one_shot_timers_(parameters.get_boolean("use_one_shot_timers", false)),
        refresh_quotes_(parameters.get_boolean("refresh_quotes", false)) {}

 private:
  struct Quotes {
    ClientOrderId bid_order_id = 0;
    ClientOrderId ask_order_id = 0;
    Timestamp next_requote_time = -kNever;
    bool is_deferred = false;  // A timer will update the quotes.
    bool is_stale = false;     // The next update renews both quotes, even at unchanged prices.

    ClientOrderId& get_order_id(Side side) { return side == Side::kBuy ? bid_order_id : ask_order_id; }
  };
  struct Target {
    Side side;
    Price price;
    Quantity capacity;  // Shares that can fill before the position reaches max_position.
  };

  virtual ClientOrderId submit_quote(StrategyContext& context, OrderRequest request, std::int64_t /*order_number*/) {
    return context.submit_order(request);
  }

  void on_price_change(StrategyContext& context, InstrumentId instrument_id) override {
    update_quotes(context, instrument_id);
  }

  void on_report(StrategyContext& context, const OrderEvent& event) override {
    update_quotes(context, event.instrument_id);
  }

  void on_periodic_timer(StrategyContext& context) override {
    for (InstrumentId instrument_id = 0; refresh_quotes_ && instrument_id < context.get_instrument_count();
         ++instrument_id) {
      quotes_[instrument_id].is_stale = true;
      update_quotes(context, instrument_id);
    }
    for (const InstrumentId instrument_id : std::exchange(deferred_instruments_, {})) {
      on_one_shot_timer(context, instrument_id);
    }
  }

  void on_one_shot_timer(StrategyContext& context, InstrumentId instrument_id) override {
    quotes_[instrument_id].is_deferred = false;
    update_quotes(context, instrument_id);
  }

  void save_state(Encoder& encoder) const override { encoder.write(quotes_, deferred_instruments_, order_count_); }
  void load_state(Decoder& decoder) override { decoder.read_into(quotes_, deferred_instruments_, order_count_); }

  void update_quotes(StrategyContext& context, InstrumentId instrument_id) {
    Quotes& quotes = quotes_[instrument_id];
    const bool is_rate_limited = context.get_time() < quotes.next_requote_time;
    if ((is_rate_limited && quotes.is_deferred) || !is_tradable(context, instrument_id)) return;
    const Order* bid_order = context.get_order(quotes.bid_order_id);
    const Order* ask_order = context.get_order(quotes.ask_order_id);
    if (is_in_flight(bid_order) || is_in_flight(ask_order)) return;  // Its report calls this function again.

    const Quantity position = context.get_position(instrument_id);
    const Target bid = compute_target(get_prices(instrument_id), position, Side::kBuy);
    const Target ask = compute_target(get_prices(instrument_id), position, Side::kSell);
    if (!quotes.is_stale && matches_target(bid_order, bid) && matches_target(ask_order, ask)) return;
    if (is_rate_limited) return defer_update(context, instrument_id);

    // The side that moves away goes first, so that the other cannot cross it.
    const bool is_ask_first = ask_order != nullptr && bid.price >= ask_order->price;
    update_quote(context, instrument_id, is_ask_first ? ask : bid);
    update_quote(context, instrument_id, is_ask_first ? bid : ask);
    quotes.next_requote_time = context.get_time() + requote_interval_;
    quotes.is_stale = false;
  }

  void defer_update(StrategyContext& context, InstrumentId instrument_id) {
    quotes_[instrument_id].is_deferred = true;
    if (use_one_shot_timers_) {
      set_one_shot_timer(context, quotes_[instrument_id].next_requote_time, instrument_id);
    } else {
      deferred_instruments_.push_back(instrument_id);
    }
  }

  Target compute_target(BestPrices prices, Quantity position, Side side) const {
    const Quantity exposure = get_position_sign(side) * position;
    const std::int64_t inside_ticks = (prices.ask - prices.bid - 1) / get_tick_size(prices.ask);
    const std::int64_t skew_ticks = skew_ticks_ * std::clamp(exposure, -max_position_, max_position_) / max_position_;
    const std::int64_t tick_count = std::min(std::min(improvement_ticks_, inside_ticks / 2) - skew_ticks, inside_ticks);
    return {side, offset_price(prices.get_price(side), side, tick_count), max_position_ - exposure};
  }

  static bool is_in_flight(const Order* order) {
    return order != nullptr && (order->is_pending || order->is_cancel_pending);
  }

  static bool matches_target(const Order* order, const Target& target) {
    return target.capacity > 0 ? order != nullptr && order->price == target.price : order == nullptr;
  }

  void update_quote(StrategyContext& context, InstrumentId instrument_id, Target target) {
    ClientOrderId& order_id = quotes_[instrument_id].get_order_id(target.side);
    const Order* order = context.get_order(order_id);
    if (!quotes_[instrument_id].is_stale && matches_target(order, target)) return;
    if (order != nullptr && use_replace_ && target.capacity > 0) {
      context.modify_order(order_id, target.price, order->quantity);
      return;
    }
    if (order != nullptr) {
      target.capacity -= order->leaves_quantity;  // These shares can fill before the cancel arrives.
      context.cancel_order(order_id);
    }
    if (target.capacity <= 0) return;
    const Quantity quantity = std::min(quantity_, target.capacity);
    order_id = submit_quote(context, {instrument_id, target.side, target.price, quantity, get_time_in_force()},
                            ++order_count_);
  }

  const Quantity quantity_;
  const Quantity max_position_;
  const std::int64_t improvement_ticks_;
  const std::int64_t skew_ticks_;
  const Duration requote_interval_;
  const bool use_replace_;
  const bool use_one_shot_timers_;
  const bool refresh_quotes_;
  GrowingArray<Quotes> quotes_;
  std::vector<InstrumentId> deferred_instruments_;
  std::int64_t order_count_ = 0;
};

// Nondeterministic on purpose: from order number first_defective_order on, quantities come from the system clock.
class ClockReader final : public MarketMaker {
 public:
  explicit ClockReader(const Parameters& parameters)
      : MarketMaker(parameters, /*default_use_replace=*/false),
        first_defective_order_(read_integer_parameter(parameters, "first_defective_order", 5, 1, 1'000'000'000)) {}

 private:
  // A prime, so that two runs agree once in a million at any clock resolution.
  static constexpr Quantity kQuantityModulus = 999'983;

  ClientOrderId submit_quote(StrategyContext& context, OrderRequest request, std::int64_t order_number) override {
    if (order_number >= first_defective_order_) {
      request.quantity = 1 + std::chrono::system_clock::now().time_since_epoch().count() % kQuantityModulus;
    }
    return context.submit_order(request);
  }

  const std::int64_t first_defective_order_;
};

}  // namespace

std::unique_ptr<Strategy> create_market_maker(const Parameters& parameters) {
  return std::make_unique<MarketMaker>(parameters, /*default_use_replace=*/true);
}

std::unique_ptr<Strategy> create_clock_reader(const Parameters& parameters) {
  return std::make_unique<ClockReader>(parameters);
}

}  // namespace lomond
