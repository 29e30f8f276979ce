// `basket` sends a burst of orders on both sides of all its instruments in each period, and cancels them later.
#include "strategies/market_strategy.h"

namespace lomond {
namespace {

class Basket final : public MarketStrategy {
 public:
  explicit Basket(const Parameters& parameters)
      : MarketStrategy(parameters, kSecond),
        quantity_(read_quantity_parameter(parameters)),
        level_count_(read_integer_parameter(parameters, "levels", 1, 1, 100)),
        max_position_(read_integer_parameter(parameters, "max_position", 10 * level_count_ * quantity_, quantity_,
                                             kMaxStrategyPosition)),
        order_lifetime_(
            read_duration_parameter(parameters, "order_lifetime", get_timer_period() / 2, 0, get_timer_period())) {}

 private:
  void on_price_change(StrategyContext& context, InstrumentId instrument_id) override {
    if (is_tradable(context, instrument_id)) last_changed_id_ = instrument_id;
  }

  void on_periodic_timer(StrategyContext& context) override {
    if (!context.get_open_orders().empty()) return;  // The previous burst can still fill.
    const auto instrument_count = static_cast<InstrumentId>(context.get_instrument_count());
    for (InstrumentId instrument_id = 0; instrument_id < instrument_count; ++instrument_id) {
      if (is_tradable(context, instrument_id)) submit_orders(context, instrument_id);
    }
    set_one_shot_timer(context, context.get_time() + order_lifetime_);
  }

  void on_one_shot_timer(StrategyContext& context, InstrumentId /*instrument_id*/) override {
    context.cancel_all_orders();
  }

  void save_state(Encoder& encoder) const override { encoder.write(last_changed_id_); }
  void load_state(Decoder& decoder) override { decoder.read_into(last_changed_id_); }

  void submit_orders(StrategyContext& context, InstrumentId instrument_id) {
    const Quantity position = context.get_position(instrument_id);
    // The marketable order is on the first side, so it arrives before the orders that it would cross.
    const Side reducing_side = position > 0 ? Side::kSell : Side::kBuy;
    for (const Side side : {reducing_side, get_opposite_side(reducing_side)}) {
      Quantity capacity = max_position_ - get_position_sign(side) * position;
      if (side == reducing_side && instrument_id == last_changed_id_) {
        take_liquidity(context, instrument_id, side, quantity_);
        capacity -= quantity_;
      }
      const Price best_price = get_prices(instrument_id).get_price(side);
      for (std::int64_t level = 0; level < std::min(level_count_, capacity / quantity_); ++level) {
        context.submit_order(
            {instrument_id, side, offset_price(best_price, side, -level), quantity_, get_time_in_force()});
      }
    }
  }

  const Quantity quantity_;
  const std::int64_t level_count_;
  const Quantity max_position_;
  const Duration order_lifetime_;
  InstrumentId last_changed_id_ = kNoInstrument;  // The next burst also takes liquidity in this instrument.
};

}  // namespace

std::unique_ptr<Strategy> create_basket(const Parameters& parameters) { return std::make_unique<Basket>(parameters); }

}  // namespace lomond
