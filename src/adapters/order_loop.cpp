#include "adapters/order_loop.h"

namespace lomond {
namespace {

// A recorded environment can put the next report or order hours ahead. Less lookahead is always safe, and it bounds
// the slices between the strategy and the venue.
constexpr Duration kMaxLookahead = kSecond;

}  // namespace

void OrderLoop::drive_session() {
  if (recorded_ != nullptr) {
    for (const DeliveryStamp& stamp : recorded_->stamps) session_->add_entry(stamp);
  }
  // Repeats only what was already promised, which restores next_report_time after a recovery.
  exchange_orders(0);
  for (;;) {
    const Timestamp barrier = get_barrier();
    if (session_->deliver_inputs(barrier)) continue;
    if (barrier == kNever) return;
    if (get_first_unanswered_order() == nullptr && confirm_forecast_report()) continue;
    exchange_orders(std::min(get_arrival_time(barrier), barrier + kMaxLookahead), update_forecast_duration(barrier));
  }
}

// The next order voids a forecast, so it covers about twice the time that the session takes to send one.
Duration OrderLoop::update_forecast_duration(Timestamp time) {
  if (!session_->waits_for_commits()) return 0;
  if (get_first_unanswered_order() != nullptr) {
    mean_order_interval_ = (3 * mean_order_interval_ + time - std::exchange(last_order_time_, time)) / 4;
  }
  return 2 * std::max(mean_order_interval_, time - last_order_time_);
}

Timestamp OrderLoop::get_arrival_time(Timestamp send_time) const {
  return timing_.get_arrival_time(position_.order_count, send_time, position_.last_arrival_time);
}

Timestamp OrderLoop::get_delivery_time(Timestamp venue_time) const {
  return timing_.get_delivery_time(position_.report_count, venue_time, position_.last_delivery_time) +
         (position_.report_count == late_report_sequence_ ? 50 * kMillisecond : 0);
}

// Returns the earliest delivery time of a report that the session does not have yet.
Timestamp OrderLoop::get_barrier() const {
  const TimedOrder* order = get_first_unanswered_order();
  const Timestamp venue_time = order != nullptr ? std::min(order->arrival_time, next_report_time_) : next_report_time_;
  return venue_time == kNever ? kNever : std::min(get_delivery_time(venue_time), venue_time + kMaxLookahead);
}

}  // namespace lomond
