// The multi-version book: one instrument's book as of any point in one slice.
#pragma once

#include <utility>

#include "book/image_format.h"

namespace lomond {

// Version n is the state after the instrument's first n events of the slice, which is the state before event n.
using BookVersion = std::uint32_t;

// An order that arrives at `time` is behind the tape orders of that timestamp, whose priority is equal.
constexpr Priority get_priority(Side side, std::uint32_t price, Timestamp time) {
  return {get_price_rank(side, price), -time};
}

constexpr bool is_order_added(const MarketEvent& event) {
  return event.type == MarketEventType::kAdd || event.type == MarketEventType::kReplace;
}

// A view of an indexed image, which must outlive it.
//
// Each event has a fill threshold per side: it would fill a resting order that is not on the tape if and only if that
// order's priority exceeds the threshold. A binary tree holds the minimum thresholds of blocks of events.
class BookHistory {
 public:
  // Throws Error if `image` has no book index for `locate`.
  BookHistory(ByteSpan image, Locate locate);

  std::span<const MarketEvent> get_events() const { return events_; }
  BookVersion get_last_version() const { return static_cast<BookVersion>(events_.size()); }
  // Requires a locate other than 0.
  Symbol get_symbol() const { return sections_.symbol; }
  // Returns the stored S, R, H and h messages with keys <= last_key.
  std::span<const StatusMessage> get_statuses(TapeKey last_key) const;
  // Returns whether a trading action or an operational halt stops trading after the messages with keys <= last_key.
  bool is_halted(TapeKey last_key) const;
  bool is_locked_or_crossed(BookVersion version) const;
  // Returns 0 if the side is empty.
  std::uint32_t get_best_price(Side side, BookVersion version) const {
    if (version == 0) return get_first_order(side, 0).price;
    return side == Side::kBuy ? events_[version - 1].bid_price : events_[version - 1].ask_price;
  }

  // Returns the least index >= first_index of a cross, with or without shares, or the event count.
  std::uint32_t find_cross(std::uint32_t first_index) const;

  // Starts loading what searches from `version` read first.
  void prefetch_version(BookVersion version) const;
  // Returns the version after the events with keys <= last_key, or min_version if that is greater. The cost is
  // logarithmic in the distance from min_version.
  BookVersion find_version(TapeKey last_key, BookVersion min_version = 0) const;
  // Returns whether the event would fill a resting order. It ignores consumed shares, the end of system hours, and the
  // tape orders that share a cross.
  bool is_fill_event(Side side, Priority priority, std::uint32_t event_index) const;
  // Returns the least index >= first_index of a fill event, or the event count.
  std::uint32_t find_fill_event(Side side, Priority priority, std::uint32_t first_index) const;

  // By OrderIndex. Only key, reference and price hold for every version. They are 0 in a sentinel.
  std::span<const BookOrder> get_orders() const { return sections_.orders.get_elements(image_); }
  // Requires a sentinel or an order that is live in `version`.
  BookOrder get_order(OrderIndex index, BookVersion version) const;
  // Requires the key of an add or a replace in this slice.
  OrderIndex find_added_order(TapeKey key) const;
  // Returns what an event leaves of the order from which it removes shares.
  std::uint32_t get_remaining_shares(std::uint32_t event_index) const;

  // Calls visit_order(const BookOrder&) in price-time priority until it returns false.
  template <typename Visitor>
  void visit_orders(Side side, BookVersion version, Visitor visit_order) const {
    BookOrder order = get_order(get_side_index(side), version);
    while (order.next >= kFirstOrderSlot) {
      order = get_order(order.next, version);
      if (!visit_order(order)) return;
    }
  }

  static std::size_t get_threshold_tree_size(std::size_t event_count);
  // Computes the threshold tree from the other sections.
  void write_threshold_tree(std::span<SideThresholds> tree) const;

 private:
  // Only key, reference and price are as of `version`. They are 0 if the side is empty.
  const BookOrder& get_first_order(Side side, BookVersion version) const;
  Priority get_fill_threshold(Side side, std::uint32_t event_index, Priority limit) const;
  SideThresholds compute_block_thresholds(std::uint32_t first_index) const;

  ByteSpan image_;
  const InstrumentSections& sections_;
  std::span<const MarketEvent> events_;
};

}  // namespace lomond
