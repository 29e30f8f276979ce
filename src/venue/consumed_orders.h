// Tracks which tape shares a session has already taken.
#pragma once

#include "book/book_history.h"
#include "venue/overlay.h"

namespace lomond {

// A view of an overlay's consumed orders and levels. It reads events only as far as an answer needs them, so the
// versions and event indices of successive calls must not decrease.
class ConsumedOrders {
 public:
  ConsumedOrders(const BookHistory& history, Overlay& overlay);

  // Follows the orders through replaces, and drops those that leave the book.
  void advance_version(BookVersion version);
  // Returns the shares that an add or a replace offers to the session.
  std::uint32_t get_added_shares(std::uint32_t event_index);
  // Requires that the tape order with `key`, which has remaining_shares on the tape, offers `shares`.
  void consume_shares(TapeKey key, std::uint32_t remaining_shares, std::uint32_t shares);

  // Calls take_order(const BookOrder&, available_shares) in price-time priority for the orders that offer shares at
  // limit_price or better, until it returns false.
  template <typename Visitor>
  void visit_available_orders(Side side, std::uint32_t limit_price, BookVersion version, Visitor take_order) {
    advance_version(version);
    std::size_t visited_count = 0;
    for (OrderIndex index = find_first_order(side); index >= kFirstOrderSlot; ++visited_count) {
      const BookOrder order = history_.get_order(index, version_);
      if (get_price_rank(side, order.price) < get_price_rank(side, limit_price)) break;
      const std::uint32_t shares = get_available_shares(order.key, order.shares);
      if (shares != 0 && !take_order(order, shares)) break;
      index = skip_levels(side, order.next);
    }
    if (visited_count >= kMinLevelOrderCount) merge_exhausted_orders(side);
  }

 private:
  static constexpr std::size_t kMinLevelOrderCount = 8;  // Fewer orders are not worth a ConsumedLevel.

  ConsumedOrder* find_order(TapeKey key) const;
  ConsumedLevel* find_level(Side side, std::uint32_t price) const;
  std::uint32_t get_available_shares(TapeKey key, std::uint32_t remaining_shares) const;
  TapeOrderHint create_hint(OrderIndex index) const { return {history_.get_orders()[index].key, index}; }
  // Returns the first order, from `index` on in priority, that no ConsumedLevel covers.
  OrderIndex skip_levels(Side side, OrderIndex index);
  OrderIndex find_first_order(Side side);
  void merge_exhausted_orders(Side side);
  // Returns whether the event's order has a ConsumedOrder.
  bool update_order(const MarketEvent& event);
  void update_level(std::uint32_t event_index);
  void update_hint(ConsumedLevel& level, std::uint32_t event_index) const;

  const BookHistory& history_;
  std::vector<ConsumedOrder>& orders_;
  std::vector<ConsumedLevel>& levels_;
  BookVersion version_;
};

}  // namespace lomond
