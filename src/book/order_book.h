// The order-by-order book of one instrument.
#pragma once

#include <span>

#include "book/price_ladder.h"
#include "book/reference_table.h"
#include "protocol/itch.h"

namespace lomond {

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
  // Prefetches the whole book if message_count messages would touch much of it anyway, and returns whether it did.
  bool prefetch_book(std::size_t message_count) const;
  // The two stages of prefetching for one message; the second reads what the first fetched.
  // Unless they are inlined early, g++ finds them free of side effects and removes the calls.
  [[gnu::always_inline]] void prefetch_bucket(std::uint64_t reference) const { references_.prefetch_bucket(reference); }
  [[gnu::always_inline]] void prefetch_order(std::uint64_t reference) const {
    const OrderSlot slot = references_.guess_slot(reference);
    __builtin_prefetch(&orders_[slot]);
    __builtin_prefetch(&levels_by_slot_[slot]);
  }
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
  std::vector<LevelIndex> levels_by_slot_{0, 1};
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
