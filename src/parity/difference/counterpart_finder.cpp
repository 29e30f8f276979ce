#include "parity/difference/counterpart_finder.h"

namespace lomond {
namespace {

auto get_event_kind(const SessionEvent& event) {
  const OrderOutput* order = event.get_order();
  return order != nullptr ? std::tuple(order->message.action, event.get_symbol(), event.get_order_side())
                          : std::tuple(OrderAction::kEnter, event.get_symbol(), event.get_report()->side);
}

// New tokens shift after an extra order, so this omits them.
std::tuple<Price, Quantity, Token> get_event_terms(const SessionEvent& event) {
  if (event.is_fill()) return {event.get_report()->report.price, event.get_report()->report.shares, 0};
  const OrderMessage& message = event.get_order()->message;
  return {message.price, message.shares, message.has_new_token() ? message.existing_token : message.token};
}

}  // namespace

Timestamp get_origin_time(const SessionEvent& event) {
  return event.is_fill() ? event.get_report()->report.timestamp : event.time;
}

bool are_close_in_time(const SessionEvent& first, const SessionEvent& second) {
  return std::abs(get_origin_time(first) - get_origin_time(second)) <= kMaxCounterpartDistance;
}

bool have_same_kind(const SessionEvent& first, const SessionEvent& second) {
  return get_event_kind(first) == get_event_kind(second);
}

bool have_same_terms(const SessionEvent& first, const SessionEvent& second) {
  return have_same_kind(first, second) && get_event_terms(first) == get_event_terms(second);
}

Correspondence measure_correspondence(const SessionEvent& first, const SessionEvent& second,
                                      Timestamp order_split_time) {
  if (!have_same_kind(first, second)) return Correspondence::kNone;
  const bool has_same_terms = have_same_terms(first, second);
  if (has_same_terms && get_origin_time(first) == get_origin_time(second)) return Correspondence::kExact;
  const bool is_similar = has_same_terms && are_close_in_time(first, second);
  if (!first.is_fill()) return is_similar ? Correspondence::kSameOrder : Correspondence::kNone;
  const bool has_same_id = first.get_report()->client_order_id == second.get_report()->client_order_id;
  if (has_same_id && std::min(get_origin_time(first), get_origin_time(second)) <= order_split_time)
    return Correspondence::kSameOrder;
  return is_similar || has_same_id ? Correspondence::kSimilar : Correspondence::kNone;
}

Correspondence CounterpartFinder::find_correspondence(const SessionEvent& event, std::uint64_t first_index,
                                                      std::size_t max_count) {
  const Timestamp time = get_origin_time(event);
  Correspondence best = Correspondence::kNone;
  for (std::size_t offset = 0; offset < max_count && best != Correspondence::kExact;) {
    if (offset == window_.size()) {
      const SessionEvent* next = reader_.find_event(is_listed_);
      if (next == nullptr) break;
      window_.push_back(*next);
    }
    const Duration distance = get_origin_time(window_[offset]) - time;
    if (distance > kMaxCounterpartDistance) break;
    if (offset == 0 && (window_index_ < first_index || distance < -kMaxCounterpartDistance)) {
      window_.pop_front();
      ++window_index_;
    } else {
      best = std::max(best, measure_correspondence(window_[offset++], event, order_split_time_));
    }
  }
  return best;
}

}  // namespace lomond
