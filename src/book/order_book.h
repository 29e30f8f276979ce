// The order-by-order book of one instrument.
#pragma once

#include <span>

#include "book/reference_table.h"
#include "protocol/itch.h"

namespace lomond {

// Each side is one circular list in price-time priority, whose sentinel is in slot get_side_index(side).
inline constexpr OrderSlot kFirstOrderSlot = 2;

struct BookOrder {
  TapeKey key = 0;  // Of the add or replace.
  std::uint64_t reference = 0;
  std::uint32_t price = 0;
  // A removed order keeps the values that these two had before the message that removed it.
  std::uint32_t shares = 0;
  OrderSlot next = 0;
  OrderSlot previous = 0;
};

// The values that an order had before an event changed one of them.
struct OrderChange {
  std::uint32_t event_index = 0;
  std::uint32_t shares = 0;
  OrderSlot next = 0;
};

class OrderBook {
 public:
  struct LoggedChange {
    OrderSlot slot;
    OrderChange change;
  };

  // With is_versioned, every state since begin_chunk() can be read from get_orders() and get_undo_log().
  explicit OrderBook(bool is_versioned) : is_versioned_(is_versioned) {}

  // Restarts event indices at 0, clears the undo log and lets the slots of removed orders be reused.
  void begin_chunk();
  void prefetch_order(std::uint64_t reference) const { references_.prefetch_entry(reference); }
  // Applies any message of the instrument and overwrites `event`. Throws InconsistentMessageError.
  void apply_message(itch::MessageView message, MarketEvent& event);

  // Indexed by slot; includes sentinels and free slots.
  std::span<const BookOrder> get_orders() const { return orders_; }
  // Has one entry per A, F, E, C, X or D message and two per U.
  std::span<const LoggedChange> get_undo_log() const { return undo_log_; }
  // Returns the size of get_orders() after a versioned book has added add_count more orders in this chunk.
  std::size_t predict_slot_count(std::size_t add_count) const {
    return orders_.size() + add_count - std::min(add_count, free_slots_.size());
  }

 private:
  struct Level {
    std::uint64_t quantity = 0;
    std::uint32_t price = 0;
    OrderSlot last_slot : 31 = 0;
    std::uint32_t side_index : 1 = 0;
  };

  void add_order(std::uint64_t reference, std::uint32_t price, std::uint32_t shares, MarketEvent& event);
  template <bool kIsDelete>
  void remove_shares(itch::MessageView message, MarketEvent& event);
  LevelIndex find_or_add_level(Side side, std::uint32_t price);
  BookOrder& modify_order(OrderSlot slot);

  ReferenceTable references_;
  std::vector<BookOrder> orders_{{.next = 0, .previous = 0}, {.next = 1, .previous = 1}};
  std::vector<OrderSlot> free_slots_;
  // The first two are the ladders' sentinels: empty, with price 0, and ending in the lists' sentinels.
  std::vector<Level> levels_{{.last_slot = 0}, {.last_slot = 1}};
  std::vector<LevelIndex> free_levels_;
  std::uint32_t event_index_ = 0;
  bool is_versioned_;
  std::array<PriceLadder, 2> ladders_{PriceLadder(0), PriceLadder(1)};
  std::vector<LoggedChange> undo_log_;
  std::vector<OrderSlot> retired_slots_;
};

}  // namespace lomond
