// All sessions' orders in one instrument: their fills with shared liquidity, and their crosses with each other.
#pragma once

#include <functional>
#include <map>

#include "portfolio/shared_liquidity.h"
#include "runtime/strategy/portfolio.h"

namespace lomond {

struct AllocatedFill {
  FirmEvent fill;
  Quantity overallocated_shares = 0;
};

struct SelfCross {
  FirmEvent incoming;
  FirmEvent resting;  // The entry of the first such order in price-time priority.
};

// Each is in time order for one instrument.
struct FirmTrades {
  std::vector<AllocatedFill> fills;
  std::vector<SelfCross> self_crosses;
};

class FirmInstrument {
 public:
  explicit FirmInstrument(const Listing& listing) : listing_(listing) {}

  // Takes each session's events in their order, and the sessions in theirs.
  void add_event(const FirmEvent& event) { events_.push_back(event); }
  bool has_events() const { return !events_.empty(); }
  // Applies the added events, which belong to `slice` and follow all earlier ones.
  void apply_events(const SliceView& slice, FirmTrades& trades);
  void finish_slice(const SliceView& slice);
  // At which a position is valued after the slices so far; 0 if the tape gives none.
  Price get_valuation_price() const { return valuation_entry_.current.price; }

 private:
  struct QueuePosition {
    Priority priority;
    std::uint32_t strategy_index = 0;
    ClientOrderId client_order_id = 0;

    explicit QueuePosition(const FirmEvent& event)
        : priority(get_priority(event.side, event.limit_price, event.arrival_time)),
          strategy_index(event.strategy_index),
          client_order_id(event.client_order_id) {}
    // The front comes first.
    bool operator<(const QueuePosition& other) const {
      return std::tie(other.priority, strategy_index, client_order_id) <
             std::tie(priority, other.strategy_index, other.client_order_id);
    }
  };

  void apply_simultaneous_events(const BookHistory& history, std::span<const FirmEvent> events, FirmTrades& trades);
  // Returns how many of `events` it has applied: the first, and the fills with which an entry takes liquidity.
  std::size_t apply_active_order(const BookHistory& history, std::span<const FirmEvent> events, FirmTrades& trades);
  const FirmEvent* find_crossed_order(const FirmEvent& entry) const;
  void update_valuation(std::span<const MarketEvent> events);

  Listing listing_;
  std::vector<FirmEvent> events_;
  std::vector<const FirmEvent*> resting_fills_;
  SharedLiquidity liquidity_;
  std::array<std::map<QueuePosition, FirmEvent>, 2> resting_orders_;  // By side.

  Portfolio valuation_;  // It holds no position.
  PortfolioEntry valuation_entry_;
  std::array<std::uint32_t, 2> quote_{};
  bool is_halted_ = false;
};

}  // namespace lomond
