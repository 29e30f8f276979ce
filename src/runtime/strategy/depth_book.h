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
  // The orders at one price in key order, which is also the order in which they are added.
  class Level {
   public:
    struct Entry {
      TapeKey key;
      Quantity quantity;  // 0 after the order has left, until the level is compacted.
      // A Fenwick tree: the entry with number n, counted from 1, sums the entries after n & (n - 1) up to itself.
      Quantity partial_sum;
    };

    void add_order(TapeKey key, Quantity quantity);
    void remove_shares(TapeKey key, Quantity quantity);
    Quantity get_quantity() const { return quantity_; }
    Quantity sum_quantities(TapeKey last_key) const;
    const std::vector<Entry>& get_entries() const { return entries_; }

   private:
    std::size_t count_entries(TapeKey last_key) const;

    Quantity quantity_ = 0;
    std::size_t order_count_ = 0;
    std::vector<Entry> entries_;
  };

  static LevelKey make_key(InstrumentId instrument_id, Side side, Price price) {
    return {instrument_id, side, side == Side::kBuy ? -price : price};
  }

  std::map<LevelKey, Level> levels_;
};

}  // namespace lomond
