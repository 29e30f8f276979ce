// One session's private state in one instrument: its orders and the tape shares that it has consumed.
#pragma once

#include <vector>

#include "book/book_order.h"
#include "protocol/order_messages.h"

namespace lomond {

struct RestingOrder {
  Token token = 0;
  Timestamp arrival_time = 0;       // Of the Enter, the last Replace or the last Modify that added shares.
  std::uint32_t inbound_index = 0;  // Of that message.
  std::uint32_t price = 0;          // 0 for a market sell, which is then ahead of every limit.
  std::uint32_t open_shares = 0;
  std::uint32_t filled_shares = 0;  // Of the whole replace chain.
  TimeInForce time_in_force = 0;
  char side_code = ' ';
  bool is_post_only = false;
  bool was_above_bid = false;  // A sell was displayed above the best bid, so its fills at rest need no price test.

  Side get_side() const { return side_code == 'B' ? Side::kBuy : Side::kSell; }
};

// In price-time priority.
using OrderQueue = std::vector<RestingOrder>;

struct OverlaySide {
  OrderQueue orders;
  OrderQueue held_orders;  // Day orders outside market hours, which wait for the opening or the closing cross.
  // Where read-ahead resumes: no unapplied event below this index can fill one of `orders`.
  std::uint32_t search_index = 0;
};

// A live tape order from which the session has taken shares.
struct ConsumedOrder {
  TapeKey key = 0;                     // Of its add or last replace.
  std::uint32_t remaining_shares = 0;  // On the tape.
  std::uint32_t consumed_shares = 0;
};

// Indices differ between slices and between engine incarnations, so the key confirms the index.
struct TapeOrderHint {
  TapeKey key = kMaxTapeKey;
  OrderIndex index = 0;
};

// The front of a tape level, up to last_key, has no shares left for the session. Of each of these orders that has no
// ConsumedOrder, the session has taken exactly what remains on the tape.
struct ConsumedLevel {
  Side side = Side::kBuy;
  std::uint32_t price = 0;
  TapeKey last_key = 0;
  std::uint64_t remaining_shares = 0;  // Of the orders without a ConsumedOrder.
  TapeOrderHint next_order;            // The next in priority, at any price, or the side's sentinel.
};

struct Overlay {
  std::array<OverlaySide, 2> sides{};          // Indexed by Side.
  std::vector<ConsumedOrder> consumed_orders;  // In key order.
  std::vector<ConsumedLevel> consumed_levels;
  Quantity position = 0;  // Includes the starting position.
  // After trading has resumed: when the marketable orders stop waiting for a reopening cross, and take liquidity.
  Timestamp resume_time = kNever;
  std::uint32_t applied_event_count = 0;  // Of this instrument, in the current slice.
  bool is_after_close = false;            // Held orders wait for the closing cross.
  OrderQueue cross_orders;  // On-open and on-close orders of both sides, unordered. An OrderStore takes none.

  std::size_t get_held_count() const { return sides[0].held_orders.size() + sides[1].held_orders.size(); }
  std::size_t get_queued_count() const { return sides[0].orders.size() + sides[1].orders.size() + get_held_count(); }
  std::size_t get_order_count() const { return get_queued_count() + cross_orders.size(); }
  bool has_consumed_shares() const { return !consumed_orders.empty() || !consumed_levels.empty(); }
  bool is_empty() const { return get_order_count() == 0 && !has_consumed_shares() && position == 0; }
  void begin_slice() { applied_event_count = sides[0].search_index = sides[1].search_index = 0; }

  // As move assignment, but gives this overlay's buffers to `source`, so that decoding into it allocates nothing.
  void take_state(Overlay& source) {
    for (std::size_t index = 0; index < sides.size(); ++index) {
      sides[index].orders.swap(source.sides[index].orders);
      take_rare_elements(sides[index].held_orders, source.sides[index].held_orders);
      sides[index].search_index = source.sides[index].search_index;
    }
    consumed_orders.swap(source.consumed_orders);
    take_rare_elements(consumed_levels, source.consumed_levels);
    position = source.position;
    resume_time = source.resume_time;
    take_rare_elements(cross_orders, source.cross_orders);
    is_after_close = source.is_after_close;
    applied_event_count = source.applied_event_count;
  }

  static void take_rare_elements(auto& target, auto& source) {
    if (!target.empty() || !source.empty()) target.swap(source);
  }
};

}  // namespace lomond
