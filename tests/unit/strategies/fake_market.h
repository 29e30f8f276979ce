// A strategy context with a random market behind it, which answers each request one step later.
#pragma once

#include <map>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "base/text/units.h"
#include "strategies/bundled.h"

namespace lomond {

class FakeParameters final : public Parameters {
 public:
  FakeParameters(std::initializer_list<std::pair<const std::string_view, std::string_view>> values) : values_(values) {}

  std::string get_string(std::string_view name, std::string_view default_value) const override {
    return std::string(values_.contains(name) ? values_.at(name) : default_value);
  }
  std::int64_t get_integer(std::string_view name, std::int64_t default_value) const override {
    return values_.contains(name) ? parse_decimal(values_.at(name), 0) : default_value;
  }
  double get_number(std::string_view, double default_value) const override { return default_value; }
  bool get_boolean(std::string_view name, bool default_value) const override {
    return get_integer(name, default_value);
  }
  Duration get_duration(std::string_view name, Duration default_value) const override {
    return values_.contains(name) ? parse_duration(values_.at(name)) : default_value;
  }
  std::string get_file_content(std::string_view name) const override { return get_string(name, ""); }

 private:
  std::map<std::string_view, std::string_view> values_;
};

class FakeMarket final : public StrategyContext {
 public:
  std::unique_ptr<Strategy> strategy;
  std::vector<std::string> outputs;
  int fill_count = 0;
  int rejection_count = 0;
  Quantity max_absolute_position = 0;

  FakeMarket(std::string_view type, const Parameters& parameters, std::size_t instrument_count)
      : strategy(create_bundled_strategy(type, parameters)), instruments_(instrument_count) {
    strategy->on_start(*this);
  }

  // Each step lasts 5 ms and moves one instrument's price.
  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      time_ += 5 * kMillisecond;
      for (const Order& order : get_open_orders(kNoInstrument)) process_order(order.client_order_id);
      const auto instrument_id = static_cast<InstrumentId>(random_.draw_below(instruments_.size()));
      const std::uint32_t bid = instruments_[instrument_id].bid += random_.draw_boolean(0.5) ? kCent : -kCent;
      strategy->on_book_update(*this, {.bid_price = bid, .ask_price = bid + kSpread, .instrument_id = instrument_id});
      for (const auto& [timer_id, timer] : std::map(timers_)) {
        if (timer.deadline > time_) continue;
        timers_[timer_id].deadline += timer.period;
        if (timer.period == 0) timers_.erase(timer_id);
        strategy->on_timer(*this, timer_id);
      }
    }
  }

  void list_instrument() { instruments_.emplace_back(); }
  void set_rejecting(bool is_rejecting) { is_rejecting_ = is_rejecting; }
  void send_status(MarketEventType type, InstrumentId instrument_id, unsigned char code) {
    strategy->on_market_status(*this, {.order_reference = code, .instrument_id = instrument_id, .type = type});
  }

  Timestamp get_time() const override { return time_; }
  InstrumentId get_instrument_id(std::string_view) override { return 0; }
  std::size_t get_instrument_count() const override { return instruments_.size(); }
  Quantity get_position(InstrumentId instrument_id) const override { return instruments_.at(instrument_id).position; }

  ClientOrderId submit_order(const OrderRequest& request) override {
    const auto& [instrument_id, side, price, quantity, time_in_force, post_only, requested_id] = request;
    const ClientOrderId order_id = requested_id != 0 ? requested_id : ++last_order_id_;
    outputs.push_back(fmt::format("submit {} {} {} {} {} {} {}", order_id, instrument_id,
                                  side == Side::kBuy ? "buy" : "sell", price, quantity, time_in_force, post_only));
    orders_[order_id] = {{order_id, instrument_id, side, price, quantity, 0, quantity, true}, time_in_force};
    return order_id;
  }
  bool modify_order(ClientOrderId order_id, Price price, Quantity quantity) override {
    outputs.push_back(fmt::format("modify {} {} {}", order_id, price, quantity));
    Order& order = orders_.at(order_id);
    order.price = price;
    order.leaves_quantity += quantity - std::exchange(order.quantity, quantity);
    return order.is_pending = true;
  }
  bool reduce_order(ClientOrderId order_id, Quantity quantity) override {
    outputs.push_back(fmt::format("reduce {} {}", order_id, quantity));
    orders_.at(order_id).is_cancel_pending = quantity == 0;
    return true;
  }
  void cancel_all_orders(InstrumentId instrument_id) override {
    for (const Order& order : get_open_orders(instrument_id)) cancel_order(order.client_order_id);
  }
  const Order* get_order(ClientOrderId order_id) const override {
    return orders_.contains(order_id) ? &orders_.at(order_id) : nullptr;
  }
  std::vector<Order> get_open_orders(InstrumentId instrument_id) const override {
    std::vector<Order> orders;
    for (const auto& [order_id, order] : orders_) {
      if (instrument_id == kNoInstrument || instrument_id == order.instrument_id) orders.push_back(order);
    }
    return orders;
  }
  TimerId set_timer(Timestamp deadline, Duration period) override {
    timers_[++last_timer_id_] = {deadline, period};
    return last_timer_id_;
  }
  void cancel_timer(TimerId timer_id) override { timers_.erase(timer_id); }
  void record_signal(std::string_view name, double value) override {
    outputs.push_back(fmt::format("{} {}", name, value));
  }

  // No bundled strategy depends on the rest of the interface.
  Symbol get_symbol(InstrumentId) const override { return {}; }
  void subscribe_book(InstrumentId, bool) override {}
  void subscribe_trades(InstrumentId, bool) override {}
  void subscribe_depth() override {}
  void check_position(InstrumentId, Quantity) override {}
  void check_invariant(bool, std::string_view) override {}
  PriceLevel get_best_bid(InstrumentId) const override { return {}; }
  PriceLevel get_best_ask(InstrumentId) const override { return {}; }
  std::vector<PriceLevel> get_book(InstrumentId, Side, std::size_t) const override { return {}; }
  Quantity get_quantity_ahead(ClientOrderId) const override { return 0; }
  Money get_cash() const override { return 0; }
  Money get_profit() const override { return 0; }
  std::uint64_t draw_random() override { return 0; }
  void write_log(std::string_view) override {}

 private:
  static constexpr std::uint32_t kSpread = 3 * kCent;

  struct Instrument {
    std::uint32_t bid = 50 * kDollar;
    Quantity position = 0;
  };
  struct FakeOrder : Order {
    TimeInForce time_in_force = kDay;
  };
  struct FakeTimer {
    Timestamp deadline = 0;
    Duration period = 0;
  };

  // Resting buy orders fill far more often than sell orders, which drives positions to their limits.
  void process_order(ClientOrderId order_id) {
    FakeOrder& order = orders_.at(order_id);
    if (std::exchange(order.is_pending, false)) {
      rejection_count += is_rejecting_;
      if (is_rejecting_) return send_report(order, ReportType::kRejected, order.leaves_quantity, 'H');
      send_report(order, ReportType::kAccepted, 0, 'L');
    }
    Instrument& instrument = instruments_.at(order.instrument_id);
    const bool is_buy = order.side == Side::kBuy;
    const bool is_marketable = is_buy ? order.price >= instrument.bid + kSpread : order.price <= instrument.bid;
    if (!is_rejecting_ && random_.draw_boolean(is_marketable ? 0.7 : is_buy ? 0.3 : 0.02)) {
      const Quantity quantity = std::min<Quantity>(order.leaves_quantity, 1 + random_.draw_below(200));
      ++fill_count;
      order.filled_quantity += quantity;
      instrument.position += is_buy ? quantity : -quantity;
      max_absolute_position = std::max({max_absolute_position, instrument.position, -instrument.position});
      send_report(order, ReportType::kFilled, quantity, 'A');
    } else if (order.is_cancel_pending || order.time_in_force == kImmediateOrCancel) {
      send_report(order, ReportType::kCanceled, order.leaves_quantity, order.is_cancel_pending ? 'U' : 'I');
    }
  }

  void send_report(Order& order, ReportType type, Quantity quantity, char code) {
    order.leaves_quantity -= quantity;
    const OrderEvent event{
        type, order.client_order_id, order.instrument_id, order.side, order.price, quantity, order.leaves_quantity,
        code};
    if (event.leaves_quantity == 0) orders_.erase(event.client_order_id);
    strategy->on_order_event(*this, event);
  }

  Random random_{1};
  Timestamp time_ = 0;
  bool is_rejecting_ = false;
  std::vector<Instrument> instruments_;
  std::map<ClientOrderId, FakeOrder> orders_;
  std::map<TimerId, FakeTimer> timers_;
  ClientOrderId last_order_id_ = 0;
  TimerId last_timer_id_ = 0;
};

}  // namespace lomond
