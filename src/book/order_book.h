// The order-by-order book of one instrument.
#pragma once

#include <span>

#include "book/event_rules.h"
#include "book/matching_notes.h"
#include "book/order_directory.h"
#include "book/price_ladder.h"
#include "protocol/itch.h"

namespace lomond {

class HistoryWriter;

// The messages of one instrument in a chunk with valid framing.
struct MessageBatch {
  const std::uint8_t* chunk;
  std::span<const std::uint32_t> frame_offsets;

  std::size_t size() const { return frame_offsets.size(); }
  itch::MessageView operator[](std::size_t index) const {
    return *itch::MessageRange::Iterator{chunk + frame_offsets[index]};
  }
};

// Holds the live orders and the sorted price levels. An order's key is its time priority; only a HistoryWriter links
// the orders into queues. Only events need the levels, so the book has none while it writes no events.
class OrderBook {
 public:
  // These throw InconsistentMessageError. `events` receives one event per message.
  void apply_messages(MessageBatch messages);
  void apply_messages(MessageBatch messages, MarketEvent* events);
  void apply_messages(MessageBatch messages, MarketEvent* events, HistoryWriter& history);
  // Precedes a use of the orders' levels.
  void restore_levels();

  // Indexed by slot; includes sentinels and free slots.
  std::span<const BookOrder> get_orders() const { return orders_; }
  Side get_side(const BookOrder& order) const { return levels_[order.level].get_side(); }
  std::size_t get_level_capacity() const { return levels_.size(); }
  MatchingNotes& get_notes() { return notes_; }

 private:
  struct Level {
    std::uint64_t quantity = 0;
    std::uint64_t side_and_price = 0;  // The price is 0 in a sentinel or a free level.

    Side get_side() const { return static_cast<Side>(side_and_price >> 32); }
    std::uint32_t get_price() const { return static_cast<std::uint32_t>(side_and_price); }
  };

  template <bool kWritesEvents, typename History>
  void apply_batch(MessageBatch messages, MarketEvent* events, History& history);
  template <bool kHasLevels, typename History>
  void apply_message(itch::MessageView message, MarketEvent& event, History& history);
  template <bool kHasLevels, typename History>
  void add_order(std::uint64_t reference, std::uint32_t price, std::uint32_t shares, MarketEvent& event,
                 History& history);
  template <bool kHasLevels, bool kIsDelete, typename History>
  void remove_shares(itch::MessageView message, MarketEvent& event, History& history);
  template <typename History>
  LevelIndex get_level(Side side, std::uint32_t price, History& history);
  template <typename History>
  LevelIndex find_or_add_level(Level empty_level, History& history);
  void discard_levels();
  void preload_arrays(std::size_t message_count) const;
  template <typename History>
  void preload_orders(MessageBatch messages, const History& history) const;
  void remove_level(LevelIndex level);
  void add_free_slot();
  void describe_best_levels(MarketEvent& event) const;

  OrderDirectory references_;
  std::vector<BookOrder> orders_ = std::vector<BookOrder>(kFirstOrderSlot);
  std::vector<OrderSlot> free_slots_;
  bool has_levels_ = false;  // Otherwise, an order's level is the sentinel of its side.
  std::vector<Level> levels_{{}, {.side_and_price = std::uint64_t{1} << 32}};  // Starts with the ladders' sentinels.
  std::vector<LevelIndex> free_levels_;
  std::array<PriceLadder, 2> ladders_{PriceLadder(0), PriceLadder(1)};
  // A direct-mapped cache from side and price to level, which spares most adds the search of a ladder. An entry may be
  // stale or truncated, so the level's own side and price confirm it.
  std::array<std::uint16_t, 256> level_cache_{};
  TradingState trading_state_;
  MatchingNotes notes_;
};

}  // namespace lomond
