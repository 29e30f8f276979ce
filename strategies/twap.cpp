// `twap` executes total_quantity in each instrument at `quantity` shares per period. It joins the best price while it
// is on schedule, and crosses the spread when it is behind.
#include "strategies/market_strategy.h"

namespace lomond {
namespace {

Side read_side_parameter(const Parameters& parameters) {
  const std::string side = parameters.get_string("side", "buy");
  if (side != "buy" && side != "sell") throw InputError("parameter 'side' must be 'buy' or 'sell', not '{}'", side);
  return side == "buy" ? Side::kBuy : Side::kSell;
}

class Twap final : public MarketStrategy {
 public:
  explicit Twap(const Parameters& parameters)
      : MarketStrategy(parameters, 500 * kMillisecond),
        side_(read_side_parameter(parameters)),
        quantity_(read_quantity_parameter(parameters)),
        total_quantity_(read_integer_parameter(parameters, "total_quantity", 100 * quantity_, 1, kMaxStrategyPosition)),
        is_repeating_(parameters.get_boolean("repeat", true)) {}

 private:
  struct ParentOrder {
    Quantity scheduled_quantity = 0;
    Quantity filled_quantity = 0;
    ClientOrderId child_order_id = 0;
    bool is_unwinding = false;
  };

  void on_periodic_timer(StrategyContext& context) override {
    const auto instrument_count = static_cast<InstrumentId>(context.get_instrument_count());
    for (InstrumentId instrument_id = 0; instrument_id < instrument_count; ++instrument_id) {
      if (is_tradable(context, instrument_id)) advance_schedule(context, instrument_id);
    }
  }

  void on_report(StrategyContext& /*context*/, const OrderEvent& event) override {
    if (event.type != ReportType::kFilled) return;
    ParentOrder& parent = parents_[event.instrument_id];
    parent.filled_quantity += event.quantity;
    if (is_repeating_ && parent.filled_quantity == total_quantity_) parent = {.is_unwinding = !parent.is_unwinding};
  }

  void save_state(Encoder& encoder) const override { encoder.write(parents_); }
  void load_state(Decoder& decoder) override { decoder.read_into(parents_); }

  void advance_schedule(StrategyContext& context, InstrumentId instrument_id) {
    ParentOrder& parent = parents_[instrument_id];
    const bool is_behind = parent.filled_quantity < parent.scheduled_quantity;
    parent.scheduled_quantity = std::min(parent.scheduled_quantity + quantity_, total_quantity_);
    const Quantity due_quantity = parent.scheduled_quantity - parent.filled_quantity;
    if (due_quantity <= 0) return;

    const Side side = parent.is_unwinding ? get_opposite_side(side_) : side_;
    const Price best_price = get_prices(instrument_id).get_price(is_behind ? get_opposite_side(side) : side);
    const Price price = offset_price(best_price, side, 0);
    const Order* child = context.get_order(parent.child_order_id);
    const Quantity quantity = std::min((child ? child->filled_quantity : 0) + due_quantity, kMaxStrategyOrderQuantity);
    if (child == nullptr) {
      parent.child_order_id = context.submit_order({instrument_id, side, price, quantity, get_time_in_force()});
    } else if (!child->is_pending && (child->price != price || child->quantity != quantity)) {
      context.modify_order(parent.child_order_id, price, quantity);
    }
  }

  const Side side_;
  const Quantity quantity_;
  const Quantity total_quantity_;
  const bool is_repeating_;
  GrowingArray<ParentOrder> parents_;
};

}  // namespace

std::unique_ptr<Strategy> create_twap(const Parameters& parameters) { return std::make_unique<Twap>(parameters); }

}  // namespace lomond
