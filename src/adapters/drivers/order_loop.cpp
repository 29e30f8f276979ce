#include "adapters/drivers/order_loop.h"

#include "base/planted_bug.h"

namespace lomond {
namespace {

// A delay can last a minute. Less lookahead is always safe, and it bounds the slices between strategy and venue.
constexpr Duration kMaxLookahead = kSecond;

}  // namespace

void OrderLoop::drive_session() {
  // Repeats only the last watermark, which restores next_report_time after a recovery.
  begin_exchange(0);
  do {
    complete_steps();
  } while (begin_prediction() || advance_session());
}

// Delivers inputs until the session needs a step. Returns false after the last input.
bool OrderLoop::advance_session() {
  for (;;) {
    const Timestamp barrier = get_barrier();
    const DeliveryStop stop = session_->deliver_saved_inputs(barrier);
    if (stop == DeliveryStop::kOutputs) continue;
    if (stop == DeliveryStop::kLimit) {
      if (barrier == kNever) return false;
      if (confirm_forecast_report()) continue;
      begin_exchange_at(barrier, barrier);
    } else if (stop == DeliveryStop::kUnsavedReport && log_.get_first_awaited_order() != nullptr) {
      // The reports of these orders can share the commit.
      begin_exchange_at(session_->get_unsaved_report_time(), kNever);
    } else {
      request_commit();
    }
    return true;
  }
}

void OrderLoop::begin_exchange_at(Timestamp time, Timestamp due_time) {
  const VenueCheckpoint& position = log_.get_position();
  const Timestamp watermark = timing_.find_earliest_arrival(position.order_count, time, position.last_arrival_time);
  begin_exchange(std::min(watermark, time + kMaxLookahead), plan_forecast(time), due_time);
}

Timestamp OrderLoop::get_arrival_time(Timestamp send_time) const {
  return timing_.get_arrival_time(log_.get_position().order_count, send_time, log_.get_position().last_arrival_time);
}

Timestamp OrderLoop::get_delivery_time(std::uint64_t sequence, Timestamp venue_time,
                                       Timestamp previous_delivery_time) const {
  LOMOND_CHECK(!is_bug_planted("fail_internal_check") || sequence != 5, "report sequence={}", sequence);
  return timing_.get_delivery_time(sequence, venue_time, previous_delivery_time) +
         (is_bug_planted("late_report") && sequence == 5 ? 50 * kMillisecond : 0);
}

// Returns the earliest delivery time of a report that the session does not have yet.
Timestamp OrderLoop::get_barrier() const {
  const TimedOrder* order = log_.get_first_awaited_order();
  const Timestamp venue_time = order != nullptr ? std::min(order->arrival_time, next_report_time_) : next_report_time_;
  if (venue_time == kNever) return kNever;
  const VenueCheckpoint& position = log_.get_position();
  return std::min(timing_.find_earliest_delivery(position.report_count, venue_time, position.last_delivery_time),
                  venue_time + kMaxLookahead);
}

}  // namespace lomond
