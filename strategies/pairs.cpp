// `pairs` trades instrument 2n when its price ratio to instrument 2n + 1 leaves its moving average, and hedges each
// fill in the latter, share for share. A last instrument without a partner trades against its own average, unhedged.
#include <cstdlib>

#include "strategies/market_strategy.h"

namespace lomond {
namespace {

class Pairs final : public MarketStrategy {
 public:
  explicit Pairs(const Parameters& parameters)
      : MarketStrategy(parameters, 100 * kMillisecond),
        quantity_(read_quantity_parameter(parameters)),
        max_position_(read_max_position_parameter(parameters)),
        threshold_bps_(read_integer_parameter(parameters, "threshold_bps", 1, 0, 10'000)),
        average_length_(read_integer_parameter(parameters, "average_length", 64, 1, 1'000'000)) {}

 private:
  static constexpr std::int64_t kRatioScale = std::int64_t{1} << 30;

  struct Leg {
    Quantity position = 0;  // Excludes the starting position.
    ClientOrderId order_id = 0;
  };
  struct Pair {
    std::int64_t average_ratio = 0;
    Leg primary;
    Leg hedge;
    bool is_active = false;  // From an entry until the first periodic timer at which it is hedged.
  };

  static InstrumentId get_primary_id(InstrumentId instrument_id) { return instrument_id & ~1; }
  static InstrumentId get_hedge_id(InstrumentId instrument_id) { return instrument_id | 1; }
  static bool has_hedge(const StrategyContext& context, InstrumentId instrument_id) {
    return get_hedge_id(instrument_id) < context.get_instrument_count();
  }

  void on_price_change(StrategyContext& context, InstrumentId instrument_id) override {
    const InstrumentId primary_id = get_primary_id(instrument_id);
    if (!is_tradable(context, primary_id)) return;
    Price hedge_price = kDollar;
    if (has_hedge(context, primary_id)) {
      if (!is_tradable(context, get_hedge_id(primary_id))) return;
      hedge_price = get_prices(get_hedge_id(primary_id)).get_midpoint();
    }
    Pair& pair = pairs_[primary_id / 2];
    const std::int64_t ratio = get_prices(primary_id).get_midpoint() * kRatioScale / hedge_price;
    if (pair.average_ratio == 0) pair.average_ratio = ratio;
    const std::int64_t deviation = ratio - pair.average_ratio;
    pair.average_ratio += deviation / average_length_;
    if (pair.is_active || std::abs(deviation) <= pair.average_ratio / 10'000 * threshold_bps_) return;

    const Side side = deviation > 0 ? Side::kSell : Side::kBuy;
    const Quantity quantity = std::min(quantity_, max_position_ - get_position_sign(side) * pair.primary.position);
    if (quantity <= 0) return;
    pair.primary.order_id = take_liquidity(context, primary_id, side, quantity);
    pair.is_active = true;
    active_primary_ids_.push_back(primary_id);
  }

  void on_report(StrategyContext& context, const OrderEvent& event) override {
    if (event.type != ReportType::kFilled) return;
    const InstrumentId primary_id = get_primary_id(event.instrument_id);
    Pair& pair = pairs_[primary_id / 2];
    Leg& leg = event.instrument_id == primary_id ? pair.primary : pair.hedge;
    leg.position += get_position_sign(event.side) * event.quantity;
    update_hedge(context, primary_id);
  }

  void on_periodic_timer(StrategyContext& context) override {
    std::erase_if(active_primary_ids_, [&](InstrumentId primary_id) {
      Pair& pair = pairs_[primary_id / 2];
      pair.is_active = !update_hedge(context, primary_id) || context.get_order(pair.primary.order_id) != nullptr;
      return !pair.is_active;
    });
  }

  void save_state(Encoder& encoder) const override { encoder.write(pairs_, active_primary_ids_); }
  void load_state(Decoder& decoder) override { decoder.read_into(pairs_, active_primary_ids_); }

  // Sends an order for the unhedged shares if it can. Returns true if the pair is fully hedged.
  bool update_hedge(StrategyContext& context, InstrumentId primary_id) {
    Pair& pair = pairs_[primary_id / 2];
    if (context.get_order(pair.hedge.order_id) != nullptr) return false;
    const Quantity imbalance = pair.primary.position + pair.hedge.position;
    if (imbalance == 0 || !has_hedge(context, primary_id)) return true;
    if (const InstrumentId hedge_id = get_hedge_id(primary_id); is_tradable(context, hedge_id)) {
      const Side side = imbalance > 0 ? Side::kSell : Side::kBuy;
      pair.hedge.order_id = take_liquidity(context, hedge_id, side, std::abs(imbalance));
    }
    return false;
  }

  const Quantity quantity_;
  const Quantity max_position_;
  const std::int64_t threshold_bps_;
  const std::int64_t average_length_;
  GrowingArray<Pair> pairs_;
  std::vector<InstrumentId> active_primary_ids_;
};

}  // namespace

std::unique_ptr<Strategy> create_pairs(const Parameters& parameters) { return std::make_unique<Pairs>(parameters); }

}  // namespace lomond
