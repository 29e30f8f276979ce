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

// A price of 0 stands for an empty side, and wraps around.
constexpr bool are_locked_or_crossed(std::uint32_t bid_price, std::uint32_t ask_price) {
  return bid_price > ask_price - 1;
}

// A view of an indexed image, which must outlive it.
//
// Each event has a fill threshold per side: it would fill a resting order that is not on the tape if and only if that
// order's priority exceeds the threshold. A binary tree holds the minimum thresholds of blocks of events.
// The front of a side changes often, so each block also has the index of the first change of each sentinel from it on.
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
  // These give the state after the messages with keys <= last_key. The trading state is H in an operational halt.
  char get_trading_state(TapeKey last_key) const {
    return sections_.has_halt == 0 ? itch::kTrading : find_trading_state(last_key);
  }
  bool is_halted(TapeKey last_key) const { return get_trading_state(last_key) != itch::kTrading; }
  bool is_short_sale_restricted(TapeKey last_key) const;
  bool has_half_cent_tick(TapeKey last_key) const {
    return sections_.half_cent_key.get_elements(image_)[0] <= std::min(last_key, kMaxTapeKey - 1);
  }
  bool is_locked_or_crossed(BookVersion version) const {
    return are_locked_or_crossed(get_best_price(Side::kBuy, version), get_best_price(Side::kSell, version));
  }
  // Returns 0 if the side is empty.
  std::uint32_t get_best_price(Side side, BookVersion version) const {
    if (version == 0) return get_first_order(side, 0).price;
    return side == Side::kBuy ? events_[version - 1].bid_price : events_[version - 1].ask_price;
  }

  // Returns the least index >= first_index of a cross, with or without shares, or the event count.
  std::uint32_t find_cross(std::uint32_t first_index) const;

  // Returns the executions on `side` that belong to the cross: those at its price, after the previous cross, and at
  // most kMaxCrossDelay before it.
  std::vector<CrossExecution> find_cross_executions(std::uint32_t cross_index, Side side) const;
  // Returns whether the instrument is neither halted nor locked or crossed after the event, but was before it.
  bool resumes_trading(std::uint32_t event_index) const {
    const bool may_resume =
        is_locked_or_crossed(event_index) || events_[event_index].type == MarketEventType::kTradingAction;
    return may_resume && confirm_resumption(event_index);
  }

  // Starts loading what searches from `version` read first.
  void prefetch_version(BookVersion version) const;
  // Returns the version after the events with keys <= last_key, or min_version if that is greater. The cost is
  // logarithmic in the distance from min_version.
  BookVersion find_version(TapeKey last_key, BookVersion min_version = 0) const;
  // Returns whether the event would fill a resting order. It ignores consumed shares, the end of system hours, and the
  // tape orders that share a cross. An event that resumes trading counts if it leaves the order marketable.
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
  static std::size_t get_front_change_count(std::size_t event_count);
  // Each computes its section from the others, in this order.
  void write_front_changes(std::span<SideChangeIndices> blocks) const;
  void write_threshold_tree(std::span<SideThresholds> tree) const;

 private:
  // Returns the last status of `type` with a key <= last_key, or nullptr.
  const StatusMessage* find_status(char type, TapeKey last_key) const;
  char find_trading_state(TapeKey last_key) const;
  [[gnu::cold]] bool confirm_resumption(std::uint32_t event_index) const;
  // Only key, reference and price are as of `version`. They are 0 if the side is empty.
  const BookOrder& get_first_order(Side side, BookVersion version) const;
  Priority get_fill_threshold(Side side, std::uint32_t event_index, Priority limit) const;
  // Bit n of the result is set if event first_index + n may be a fill event.
  std::uint32_t find_candidates(Side side, Priority priority, std::uint32_t first_index, std::uint32_t end_index) const;
  SideThresholds compute_block_thresholds(std::uint32_t first_index) const;

  ByteSpan image_;
  const InstrumentSections& sections_;
  std::span<const MarketEvent> events_;
};

}  // namespace lomond
