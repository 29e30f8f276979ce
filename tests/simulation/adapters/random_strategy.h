// A strategy whose every action depends on a hash of all earlier inputs, so any misordered input changes its outputs.
#pragma once

#include <functional>

#include "base/codec.h"
#include "base/hash.h"
#include "lomond/strategy.h"

namespace lomond {

class RandomStrategy final : public Strategy {
 public:
  struct InputObserver {
    std::function<void(std::uint64_t report_index, const OrderEvent& event, Timestamp clock_time)> on_report;
    std::function<void(TimerId timer_id)> on_timer;
    std::function<void(TimerId timer_id, Timestamp deadline, Duration period)> on_set_timer;
  };

  explicit RandomStrategy(InputObserver observer) : observer_(std::move(observer)) {}

  void on_start(StrategyContext& context) override {
    context.subscribe_depth();
    context.record_signal("start", 1);
  }
  void on_stop(StrategyContext& context) override { context.record_signal("hash", static_cast<double>(hash_)); }

  void on_book_update(StrategyContext& context, const MarketEvent& event) override {
    const auto bids = context.get_book(event.instrument_id, Side::kBuy, 1);
    if ((bids.empty() ? 0 : bids[0].quantity) != event.bid_quantity) throw std::logic_error("depth and quote disagree");
    react_to_input(context, event.key);
  }

  void on_order_event(StrategyContext& context, const OrderEvent& event) override {
    observer_.on_report(report_count_++, event, context.get_time());
    react_to_input(context, event.client_order_id + event.leaves_quantity + context.get_profit());
  }

  void on_timer(StrategyContext& context, TimerId timer_id) override {
    observer_.on_timer(timer_id);
    if (hash_ % 3 == 0) context.cancel_timer(timer_id);
    react_to_input(context, timer_id);
  }

  std::optional<std::string> on_save() const override {
    return std::string(to_text(encode_value(hash_, report_count_)));
  }
  void on_load(std::string_view state) override { Decoder(to_bytes(state)).read_into(hash_, report_count_); }

 private:
  void react_to_input(StrategyContext& context, std::uint64_t input) {
    hash_ = mix_bits(hash_ ^ input) + context.get_time();
    Random random(hash_);
    const std::uint64_t action = random.draw_below(12);
    if (action > 4 || context.get_instrument_count() == 0) return;
    const auto instrument_id = static_cast<InstrumentId>(context.draw_random() % context.get_instrument_count());
    const Price price = context.get_best_bid(instrument_id).price + static_cast<Price>(random.draw_below(3)) * kCent;
    const auto quantity = static_cast<Quantity>(1 + random.draw_below(300));
    const auto delay = static_cast<Duration>(random.draw_below(4)) * kMillisecond;
    const auto orders = context.get_open_orders(instrument_id);
    if (action == 0) {
      const Timestamp deadline = context.get_time() + delay;
      const Duration period = random.draw_boolean(0.3) ? delay : 0;
      observer_.on_set_timer(context.set_timer(deadline, period), deadline, period);
    } else if (action <= 2 || orders.empty()) {
      const Side side = random.draw_boolean(0.5) ? Side::kBuy : Side::kSell;
      const TimeInForce time_in_force = std::array{kImmediateOrCancel, 1U, kDay, kSystemHours}[random.draw_below(4)];
      context.submit_order({instrument_id, side, price, quantity, time_in_force, random.draw_boolean(0.1)});
    } else if (const Order& order = orders[random.draw_below(orders.size())]; action == 3) {
      hash_ += context.get_quantity_ahead(order.client_order_id);
      context.modify_order(order.client_order_id, price, quantity);
    } else {
      context.reduce_order(order.client_order_id, random.draw_boolean(0.8) ? 0 : quantity);
    }
  }

  InputObserver observer_;
  std::uint64_t hash_ = 0;
  std::uint64_t report_count_ = 0;
};

}  // namespace lomond
