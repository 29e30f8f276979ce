// `momentum` follows a move of the midpoint with an immediate-or-cancel order, and exits after a holding time.
#include <cstdlib>

#include "strategies/market_strategy.h"

namespace lomond {
namespace {

class Momentum final : public MarketStrategy {
 public:
  explicit Momentum(const Parameters& parameters)
      : MarketStrategy(parameters, 100 * kMillisecond),
        quantity_(read_quantity_parameter(parameters)),
        threshold_ticks_(read_integer_parameter(parameters, "threshold_ticks", 1, 1, 1'000'000)),
        holding_time_(read_duration_parameter(parameters, "holding_time", 500 * kMillisecond, kMicrosecond)),
        max_entries_per_period_(read_integer_parameter(parameters, "max_entries_per_period", 2, 1, 1'000'000)) {}

 private:
  struct Instrument {
    Price reference_price = 0;  // The midpoint at the last signal.
    Quantity position = 0;      // Excludes the starting position.
    bool is_active = false;     // From the entry order until the position is closed.
  };

  void on_price_change(StrategyContext& context, InstrumentId instrument_id) override {
    if (!is_tradable(context, instrument_id)) return;
    Instrument& instrument = instruments_[instrument_id];
    const Price midpoint = get_prices(instrument_id).get_midpoint();
    if (instrument.reference_price == 0) instrument.reference_price = midpoint;
    const Price change = midpoint - instrument.reference_price;
    if (std::abs(change) < threshold_ticks_ * get_tick_size(midpoint)) return;
    instrument.reference_price = midpoint;
    if (instrument.is_active || entry_count_ == max_entries_per_period_) return;
    ++entry_count_;
    instrument.is_active = true;
    take_liquidity(context, instrument_id, change > 0 ? Side::kBuy : Side::kSell, quantity_);
  }

  void on_report(StrategyContext& context, const OrderEvent& event) override {
    Instrument& instrument = instruments_[event.instrument_id];
    if (event.type == ReportType::kFilled) instrument.position += get_position_sign(event.side) * event.quantity;
    if (event.leaves_quantity > 0) return;
    instrument.is_active = instrument.position != 0;
    if (instrument.is_active) set_one_shot_timer(context, context.get_time() + holding_time_, event.instrument_id);
  }

  void on_periodic_timer(StrategyContext& context) override {
    entry_count_ = 0;
    std::erase_if(deferred_exits_, [&](InstrumentId instrument_id) { return try_exit(context, instrument_id); });
  }

  void on_one_shot_timer(StrategyContext& context, InstrumentId instrument_id) override {
    if (!try_exit(context, instrument_id)) deferred_exits_.push_back(instrument_id);
  }

  void save_state(Encoder& encoder) const override { encoder.write(instruments_, deferred_exits_, entry_count_); }
  void load_state(Decoder& decoder) override { decoder.read_into(instruments_, deferred_exits_, entry_count_); }

  bool try_exit(StrategyContext& context, InstrumentId instrument_id) {
    if (!is_tradable(context, instrument_id)) return false;
    const Quantity position = instruments_[instrument_id].position;
    take_liquidity(context, instrument_id, position > 0 ? Side::kSell : Side::kBuy, std::abs(position));
    return true;
  }

  const Quantity quantity_;
  const std::int64_t threshold_ticks_;
  const Duration holding_time_;
  const std::int64_t max_entries_per_period_;
  GrowingArray<Instrument> instruments_;
  std::vector<InstrumentId> deferred_exits_;
  std::int64_t entry_count_ = 0;  // In this period, over all instruments, so the order of their events matters.
};

}  // namespace

std::unique_ptr<Strategy> create_momentum(const Parameters& parameters) {
  return std::make_unique<Momentum>(parameters);
}

}  // namespace lomond
