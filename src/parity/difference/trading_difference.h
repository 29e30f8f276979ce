// What a difference between two sessions means for trading: orders, fills, position and P&L.
#pragma once

#include "parity/difference/counterpart_finder.h"

namespace lomond {

// The first pair that differs when the two sessions' orders, or fills, are listed side by side.
struct UnequalPair {
  std::uint64_t index = 0;
  Sides<std::optional<SessionEvent>> events;  // Empty for a session that has no such event.
  std::optional<std::size_t> extra_side;      // Its event has no counterpart, so the other one is unrelated.
  std::string race;                           // For `environment`: the sentence on the earlier event.

  std::size_t get_earlier_side() const;
  const SessionEvent& get_earlier_event() const { return *events[get_earlier_side()]; }
};

struct PositionDifference {
  Symbol symbol;
  Quantity quantity = 0;
};

// Differences are right - left.
struct TradingDifference {
  // At the end of the day, if both sessions finished. The position is that of the symbol in which they differ most.
  std::optional<Money> profit;
  std::optional<PositionDifference> position;

  std::optional<UnequalPair> first_order;
  std::optional<UnequalPair> first_fill;
  bool is_fill_first = false;  // The venue made first_fill before first_order was sent.
  std::string race;            // Of first_fill if messages raced for it, and otherwise of first_order.
  Timestamp split_time = 0;    // For `environment`, of the earlier of the two; otherwise of the divergence.
  Sides<std::vector<SessionEvent>> timelines;  // Orders and reports around split_time.
  bool lacks_send_times = false;               // The orders of an outside client have the time of the preceding report.

  const std::optional<UnequalPair>& get_leading_pair() const { return is_fill_first ? first_fill : first_order; }
};

// Requires two order messages. Their times do not count.
bool have_same_message(const SessionEvent& left, const SessionEvent& right);

// Sets `profit` and `position`, without reading the journal.
TradingDifference compare_results(const SessionPair& sessions);

// These throw Error for a damaged stream. Orders are equal if their messages are, whenever they were sent. Fills are
// equal if their symbols, sides, prices and quantities are, and neither corresponds better with a later fill.
std::optional<UnequalPair> find_first_differing_order(const SessionPair& sessions);
std::optional<UnequalPair> find_first_differing_fill(const SessionPair& sessions,
                                                     const std::optional<UnequalPair>& first_order);
// Returns the first fill that was delivered after the cancel of its whole order was sent, even if the
// strategy failed on it.
std::optional<SessionEvent> find_fill_after_cancel(const SessionScan& session);
std::vector<SessionEvent> read_timeline(const SessionScan& session, Timestamp time);

}  // namespace lomond
