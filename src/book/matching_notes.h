// What matching needs to know about an instrument's earlier messages, beyond its book and its statuses.
#pragma once

#include <vector>

#include "protocol/itch.h"

namespace lomond {

// Nasdaq reports an instrument's cross within this time of the system event and of the cross's executions.
inline constexpr Duration kMaxCrossDelay = 5 * kSecond;

constexpr bool is_half_cent_price(std::uint32_t price) { return price >= kDollar && price % kCent == kCent / 2; }

// A non-printable execution. Nasdaq removes the displayed orders of a cross with these, and then reports the cross.
struct CrossExecution {
  TapeKey key = 0;
  TapeKey order_key = 0;
  std::uint32_t price = 0;
  std::uint32_t order_price = 0;
  std::uint32_t shares = 0;
  std::uint32_t side_index = 0;
};

constexpr CrossExecution make_cross_execution(const MarketEvent& event) {
  return {event.key,         event.order_key, event.price,
          event.order_price, event.quantity,  static_cast<std::uint32_t>(event.side)};
}

// A book checkpoint stores the notes as messages whose types no tape can have; see docs/internals/feed.md.
struct MatchingNotes {
  TapeKey half_cent_key = kMaxTapeKey;           // Of the first displayed order at a half cent.
  std::vector<CrossExecution> cross_executions;  // After the last cross, in key order.

  void add_cross_execution(const CrossExecution& execution);
  void append_messages(Bytes& checkpoint, itch::StockLocate locate) const;
  static bool is_note(itch::MessageView message);
  // Requires is_note(message).
  void restore_note(itch::MessageView message);
};

}  // namespace lomond
