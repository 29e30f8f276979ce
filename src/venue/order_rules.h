// The priority, the shares and the deadline of a session's order.
#pragma once

#include "base/error.h"
#include "book/book_history.h"
#include "venue/matcher.h"

namespace lomond {

inline Priority get_order_priority(const RestingOrder& order) {
  return get_priority(order.get_side(), order.price, order.arrival_time);
}

inline bool is_ahead(const RestingOrder& left, const RestingOrder& right) {
  return std::pair(get_order_priority(left), right.inbound_index) >
         std::pair(get_order_priority(right), left.inbound_index);
}

inline bool is_final(const RestingOrder& order) { return order.open_shares == 0; }

inline bool is_marketable(const RestingOrder& order, std::uint32_t opposite_price) {
  return get_price_rank(order.get_side(), order.price) >= get_price_rank(order.get_side(), opposite_price);
}

inline void execute_shares(RestingOrder& order, std::uint32_t shares, std::uint32_t price) {
  LOMOND_CHECK(shares != 0 && shares <= order.open_shares && is_marketable(order, price),
               "token {} with open_shares={} and limit price={} cannot fill shares={} at price={}", order.token,
               order.open_shares, order.price, shares, price);
  order.open_shares -= shares;
  order.filled_shares += shares;
}

// Returns the number of shares that it has removed.
inline std::uint32_t reduce_shares(RestingOrder& order, std::uint32_t kept_shares) {
  LOMOND_CHECK(kept_shares <= order.open_shares, "token {}: kept_shares={} exceeds open_shares={}", order.token,
               kept_shares, order.open_shares);
  const std::uint32_t removed_shares = order.open_shares - kept_shares;
  order.open_shares = kept_shares;
  return removed_shares;
}

inline Timestamp get_event_time(TapeKey key) { return key == kMaxTapeKey ? kNever : get_key_time(key); }

// When a day order is held for the closing cross, and when another order expires.
inline Timestamp get_deadline(const MatchRequest& request, const RestingOrder& order) {
  if (order.time_in_force == kDay) return get_event_time(request.market_close_key);
  if (order.time_in_force == kSystemHours) return get_event_time(request.system_close_key);
  return order.arrival_time + order.time_in_force * kSecond;
}

// The system event after which an on-open or on-close order is rejected.
inline Timestamp get_cross_time(const MatchRequest& request, const RestingOrder& order) {
  return get_event_time(order.time_in_force == kOnOpen ? request.market_open_key : request.market_close_key);
}

inline bool is_order_for_cross(const RestingOrder& order, const MarketEvent& cross) {
  return cross.get_code() == (order.time_in_force == kOnOpen ? itch::kOpeningCross : itch::kClosingCross);
}

// Counts the end of the tape as a deadline. Returns kNever for a time after the request's slice.
inline Timestamp limit_to_slice(const MatchRequest& request, Timestamp deadline) {
  if (deadline < request.end_time) return deadline;
  return request.is_last_slice ? request.end_time : kNever;
}

inline Timestamp get_deadline_in_slice(const MatchRequest& request, const RestingOrder& order) {
  return limit_to_slice(request, get_deadline(request, order));
}

}  // namespace lomond
