// Joins the best bid and offer of each instrument, within a position limit.
#include <lomond/strategy.h>

#include <cstdlib>
#include <map>

using namespace lomond;

class Quoter : public Strategy {
 public:
  explicit Quoter(const Parameters& parameters)
      : quantity_(parameters.get_integer("quantity", 100)),
        max_position_(parameters.get_integer("max_position", 500)) {}

  void on_book_update(StrategyContext& context, const MarketEvent& event) override {
    if (event.bid_price == 0 || event.ask_price <= event.bid_price || context.get_time() < retry_time_) return;
    update_quote(context, event.instrument_id, Side::kBuy, event.bid_price);
    update_quote(context, event.instrument_id, Side::kSell, event.ask_price);
  }

  void on_order_filled(StrategyContext& context, const OrderEvent& event) override {
    Quantity& position = positions_[event.instrument_id];
    position += event.side == Side::kBuy ? event.quantity : -event.quantity;
    context.record_signal("position", static_cast<double>(position));
  }

  // A fill can arrive after its order's cancel was sent. These checks fail the run if such a race is mishandled.
  void on_order_event(StrategyContext& context, const OrderEvent& event) override {
    if (event.type != ReportType::kFilled) return;
    const Quantity position = positions_[event.instrument_id];
    context.check_position(event.instrument_id, position);
    context.check_invariant(std::abs(position) <= max_position_, "position within max_position");
  }

  void on_order_rejected(StrategyContext& context, const OrderEvent& /*event*/) override {
    retry_time_ = context.get_time() + kSecond;
  }

 private:
  void update_quote(StrategyContext& context, InstrumentId instrument_id, Side side, Price price) {
    for (const Order& order : context.get_open_orders(instrument_id)) {
      if (order.side != side) continue;
      if (order.price != price) context.cancel_order(order.client_order_id);
      return;
    }
    const Quantity position = positions_[instrument_id];
    if ((side == Side::kBuy ? position : -position) + quantity_ > max_position_) return;
    context.submit_order({.instrument_id = instrument_id, .side = side, .price = price, .quantity = quantity_});
  }

  const Quantity quantity_;
  const Quantity max_position_;
  std::map<InstrumentId, Quantity> positions_;
  Timestamp retry_time_ = 0;
};

LOMOND_EXPORT_STRATEGY(Quoter)
