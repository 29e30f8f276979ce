// Finds the order message or fill of one session that corresponds to one of another session.
#pragma once

#include "parity/source/trading_reader.h"

namespace lomond {

inline constexpr Duration kMaxCounterpartDistance = kSecond;

// How surely two order messages, or two fills, of different sessions are the same one.
enum class Correspondence : std::uint8_t {
  kNone,
  kSimilar,    // Fills with equal terms within a second, or with equal identifiers that may have shifted.
  kSameOrder,  // Equal order messages within a second, or fills of an order that both sessions sent.
  kExact,      // The terms and the origin times are equal.
};

// Returns the venue's time of a fill, and the send time of an order message.
Timestamp get_origin_time(const SessionEvent& event);
bool are_close_in_time(const SessionEvent& first, const SessionEvent& second);
// Compares the action, symbol and side.
bool have_same_kind(const SessionEvent& first, const SessionEvent& second);
// Also compares the price, the quantity and the order that a cancel or replace concerns.
bool have_same_terms(const SessionEvent& first, const SessionEvent& second);
// Identifiers name the same orders in both sessions until order_split_time.
Correspondence measure_correspondence(const SessionEvent& first, const SessionEvent& second,
                                      Timestamp order_split_time);

using EventFilter = bool (*)(const SessionEvent&);

// Holds only the events within a second of the last one that was looked up.
class CounterpartFinder {
 public:
  CounterpartFinder(const SessionScan& session, EventFilter is_listed, Timestamp order_split_time)
      : reader_(session), is_listed_(is_listed), order_split_time_(order_split_time) {}

  // Returns the best correspondence of `event` with up to max_count listed events from first_index on. Neither
  // first_index nor the origin time of `event` may decrease between calls. Throws Error for a damaged stream.
  Correspondence find_correspondence(const SessionEvent& event, std::uint64_t first_index, std::size_t max_count);

 private:
  DeliveredTradingReader reader_;
  EventFilter is_listed_;
  Timestamp order_split_time_;
  std::deque<SessionEvent> window_;
  std::uint64_t window_index_ = 0;  // Of window_.front() among the listed events.
};

}  // namespace lomond
