// The base class of the bundled strategies that follow the market.
#pragma once

#include <deque>

#include "base/codec.h"
#include "strategies/factories.h"

namespace lomond {

// Returns the sign of the position change when an order on `side` fills.
constexpr int get_position_sign(Side side) { return side == Side::kBuy ? 1 : -1; }
// The minimum price increment of Regulation NMS rule 612.
constexpr Price get_tick_size(Price price) { return price >= kDollar ? kCent : 1; }
// Returns a valid limit price that is tick_count ticks more aggressive than `price`, or less so if that is negative.
Price offset_price(Price price, Side side, std::int64_t tick_count);

// An array that grows on access, since instruments are listed during the day. Growth invalidates references.
template <typename Value>
class GrowingArray {
 public:
  Value& operator[](std::size_t index) {
    if (index >= values_.size()) [[unlikely]] {
      grow_to(index + 1);
    }
    return values_[index];
  }
  auto get_fields() { return std::tie(values_); }

 private:
  [[gnu::noinline]] void grow_to(std::size_t size) { values_.resize(size); }

  std::vector<Value> values_;
};

struct BestPrices {
  std::uint32_t bid = 0;
  std::uint32_t ask = 0;

  Price get_price(Side side) const { return side == Side::kBuy ? bid : ask; }
  Price get_midpoint() const { return (Price{bid} + ask) / 2; }
};

// Tracks best prices, halts and rejections, runs the timers and saves the state. The periodic timer (parameter
// `timer_period`) runs from the first quote until the market closes. A halt cancels the instrument's orders, and
// the close cancels all that do not expire with it.
class MarketStrategy : public Strategy {
 public:
  void on_book_update(StrategyContext& context, const MarketEvent& event) override;
  void on_market_status(StrategyContext& context, const MarketEvent& event) final;
  void on_order_event(StrategyContext& context, const OrderEvent& event) final;
  void on_timer(StrategyContext& context, TimerId timer_id) final;
  std::optional<std::string> on_save() const final;
  void on_load(std::string_view state) final;

 protected:
  MarketStrategy(const Parameters& parameters, Duration default_timer_period);

  // The best bid or offer price changed, or trading resumed.
  virtual void on_price_change(StrategyContext& /*context*/, InstrumentId /*instrument_id*/) {}
  // Every report about an order.
  virtual void on_report(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  virtual void on_periodic_timer(StrategyContext& context) = 0;
  virtual void on_one_shot_timer(StrategyContext& /*context*/, InstrumentId /*instrument_id*/) {}
  virtual void save_state(Encoder& encoder) const = 0;
  virtual void load_state(Decoder& decoder) = 0;

  Duration get_timer_period() const { return timer_period_; }
  BestPrices get_prices(InstrumentId instrument_id) { return prices_[instrument_id]; }
  // False after the close, in a halt, with a one-sided, locked or crossed book, and during the exponential backoff
  // that follows an order that the venue rejected or cancelled.
  bool is_tradable(const StrategyContext& context, InstrumentId instrument_id);
  // Of the orders that rest (parameter `time_in_force`).
  TimeInForce get_time_in_force() const { return time_in_force_; }
  // Sends an immediate-or-cancel order, limited to one tick through the best opposite price.
  ClientOrderId take_liquidity(StrategyContext& context, InstrumentId instrument_id, Side side, Quantity quantity);
  // Calls on_one_shot_timer with `instrument_id` at `deadline`, unless the market has closed by then.
  void set_one_shot_timer(StrategyContext& context, Timestamp deadline, InstrumentId instrument_id = kNoInstrument);

 private:
  struct TradingStatus {
    bool is_halted = false;
    Duration backoff = 0;
    Timestamp retry_time = -kNever;
  };
  struct OneShotTimer {
    TimerId timer_id = 0;
    InstrumentId instrument_id = 0;
  };

  void handle_snapshot_quotes(StrategyContext& context);
  void handle_price_change(StrategyContext& context, InstrumentId instrument_id);

  GrowingArray<BestPrices> prices_;  // Separate from the other state, because every book update reads it.
  GrowingArray<TradingStatus> statuses_;
  std::deque<OneShotTimer> one_shot_timers_;
  std::optional<TimerId> periodic_timer_id_;
  std::optional<TimerId> snapshot_timer_id_;
  bool is_market_closed_ = false;
  const Duration timer_period_;
  const TimeInForce time_in_force_;
  const bool uses_snapshot_quotes_;
};

}  // namespace lomond
