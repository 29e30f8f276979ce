// Joins the best bid and offer of each instrument, within a position limit.
#include <lomond/strategy.h>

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
    context.record_signal("position", static_cast<double>(context.get_position(event.instrument_id)));
  }

  void on_order_rejected(StrategyContext& context, const OrderEvent& /*event*/) override {
    retry_time_ = context.get_time() + kSecond;
  }

 private:
  void update_quote(StrategyContext& context, InstrumentId instrument_id, Side side, Price price) const {
    for (const Order& order : context.get_open_orders(instrument_id)) {
      if (order.side != side) continue;
      if (order.price != price) context.cancel_order(order.client_order_id);
      return;
    }
    const Quantity position = context.get_position(instrument_id);
    if ((side == Side::kBuy ? position : -position) + quantity_ > max_position_) return;
    context.submit_order({.instrument_id = instrument_id, .side = side, .price = price, .quantity = quantity_});
  }

  const Quantity quantity_;
  const Quantity max_position_;
  Timestamp retry_time_ = 0;
};

LOMOND_EXPORT_STRATEGY(Quoter)
