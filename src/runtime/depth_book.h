// All price levels of a strategy's instruments, built from the events that it has received.
#pragma once

#include <map>

#include "base/bytes.h"
#include "lomond/strategy.h"

namespace lomond {

class DepthBook {
 public:
  void apply_event(const MarketEvent& event);
  std::vector<PriceLevel> get_levels(InstrumentId instrument_id, Side side, std::size_t level_count) const;
  // Returns the shares at the order's price that were added at or before `time`.
  Quantity get_quantity_before(const Order& order, Timestamp time) const;

  Bytes save_state() const;
  void restore_state(ByteSpan state);

 private:
  // Sorts each side best first.
  struct LevelKey {
    InstrumentId instrument_id;
    Side side;
    Price rank;

    auto operator<=>(const LevelKey&) const = default;
  };
  struct Level {
    Quantity quantity = 0;
    std::map<TapeKey, Quantity> orders;
  };

  static LevelKey make_key(InstrumentId instrument_id, Side side, Price price) {
    return {instrument_id, side, side == Side::kBuy ? -price : price};
  }
  void change_order(const LevelKey& level_key, TapeKey order_key, Quantity change);

  std::map<LevelKey, Level> levels_;
};

}  // namespace lomond
