// One session's private state in one instrument: its orders and the tape shares that it has consumed.
#pragma once

#include <vector>

#include "protocol/order_messages.h"

namespace lomond {

struct RestingOrder {
  Token token = 0;
  Timestamp arrival_time = 0;  // Of the Enter or the last Replace.
  std::uint32_t price = 0;
  std::uint32_t open_shares = 0;
  std::uint32_t filled_shares = 0;  // Of the whole replace chain.
  TimeInForce time_in_force = 0;
  char side_code = ' ';
};

struct OverlaySide {
  std::vector<RestingOrder> orders;  // In price-time priority.
  // Where read-ahead resumes: no unapplied event below this index can fill one of `orders`.
  std::uint32_t search_index = 0;
};

// A live tape order from which the session has taken shares.
struct ConsumedOrder {
  TapeKey key = 0;                     // Of its add or last replace.
  std::uint32_t remaining_shares = 0;  // On the tape.
  std::uint32_t consumed_shares = 0;
};

struct Overlay {
  std::array<OverlaySide, 2> sides{};          // Indexed by Side.
  std::vector<ConsumedOrder> consumed_orders;  // In key order.
  Quantity position = 0;                       // Maintained only under a position limit.
  std::uint32_t applied_event_count = 0;       // Of this instrument, in the current slice.

  std::size_t get_order_count() const { return sides[0].orders.size() + sides[1].orders.size(); }
  bool is_empty() const { return get_order_count() == 0 && consumed_orders.empty() && position == 0; }
  void begin_slice() { applied_event_count = sides[0].search_index = sides[1].search_index = 0; }

  // As move assignment, but gives this overlay's buffers to `source`, so that decoding into it allocates nothing.
  void take_state(Overlay& source) {
    for (std::size_t index = 0; index < sides.size(); ++index) {
      sides[index].orders.swap(source.sides[index].orders);
      sides[index].search_index = source.sides[index].search_index;
    }
    consumed_orders.swap(source.consumed_orders);
    position = source.position;
    applied_event_count = source.applied_event_count;
  }
};

}  // namespace lomond
