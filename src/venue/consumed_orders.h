// Tracks which tape shares a session has already taken.
#pragma once

#include <span>

#include "venue/overlay.h"

namespace lomond {

// A view of Overlay::consumed_orders. A tape order is identified by its key and has remaining_shares on the tape.
class ConsumedOrders {
 public:
  explicit ConsumedOrders(std::vector<ConsumedOrder>& orders) : orders_(orders) {}

  std::uint32_t get_available_shares(TapeKey key, std::uint32_t remaining_shares) const;
  void consume_shares(TapeKey key, std::uint32_t remaining_shares, std::uint32_t shares);
  // Follows the orders through replaces, and drops those that leave the book.
  void apply_events(std::span<const MarketEvent> events);

 private:
  std::vector<ConsumedOrder>::iterator find_lower_bound(TapeKey key) const;

  std::vector<ConsumedOrder>& orders_;
};

}  // namespace lomond
