#include "adapters/drivers/wall_clock_loop.h"

#include <chrono>
#include <thread>

#include "base/planted_bug.h"

namespace lomond {
namespace {

// Returns whether `feed` has an event before end_time.
bool skip_idle_ticks(FeedCursor& feed, Timestamp end_time) {
  while (!feed.has_event() && feed.get_next_time() < end_time) feed.load_next_slice();
  return feed.get_next_time() < end_time;
}

}  // namespace

WallClockLoop::WallClockLoop(const SessionConfig& config, VenueLink& link, RingSource& ticks)
    : VenueClient(config, link),
      ticks_(ticks),
      first_slice_(find_journal_slice(ticks.get_ring(), config.strategy.start_time)),
      last_stamp_{config.strategy.start_time} {
  ticks.retain_venue_slices(first_slice_);
}

void WallClockLoop::recover_entry(const SessionEntry& entry) {
  VenueClient::recover_entry(entry);
  if (const auto* stamp = std::get_if<DeliveryStamp>(&entry)) last_stamp_ = *stamp;
}

void WallClockLoop::drive_session() {
  clock_ = ticks_.wait_for_clock();
  if (is_bug_planted("lagging_host_clock")) clock_.epoch += 200 * kMillisecond;
  InputQueue& queue = session_->get_queue();
  // A predecessor may have delivered every stamped input, and released its ticks, without committing a frontier.
  while (session_->deliver_inputs(kNever)) {
  }
  FeedCursor& feed = queue.get_feed();
  feed.switch_source(ticks_);
  // A late joiner's first tick can come before its start time.
  while (clock_.get_time() < last_stamp_.time) ticks_.poll_feed_end_time(clock_.get_wait(last_stamp_.time));
  for (;;) {
    if (log_.get_first_unanswered_order() != nullptr || next_report_time_ <= clock_.get_time()) {
      begin_exchange(queue.get_time() + 1);
      complete_steps();
    }
    const Timestamp received_end_time = std::max(last_stamp_.feed_end_time, ticks_.poll_feed_end_time(0));
    const bool has_event = skip_idle_ticks(feed, received_end_time);
    const Timestamp now = std::max(read_clock(), log_.get_position().last_delivery_time + 1);
    // If this machine's clock lags the publisher's, an event waits until that has reached its timestamp.
    const Timestamp feed_end_time =
        has_event ? std::clamp(now + 1, last_stamp_.feed_end_time, received_end_time) : received_end_time;
    // Ticks without an event for this strategy need no stamp, but the end of the feed does.
    const bool has_feed_input = feed.get_next_time() < feed_end_time || feed_end_time == kNever;
    if ((has_feed_input && feed_end_time > last_stamp_.feed_end_time) || queue.get_timer_due_time() <= now) {
      session_->add_entry(last_stamp_ = {now, feed_end_time});
    }
    while (session_->deliver_inputs(kNever)) {
    }
    if (log_.get_first_unanswered_order() != nullptr) continue;
    if (queue.is_drained()) return;
    Timestamp due_time = std::min(next_report_time_, queue.get_timer_due_time());
    if (feed_end_time < received_end_time) due_time = std::min(due_time, feed.has_event() ? feed.get_next_time() : now);
    ticks_.poll_feed_end_time(clock_.get_wait(due_time));
  }
}

Timestamp WallClockLoop::get_delivery_time(std::uint64_t sequence, Timestamp venue_time,
                                           Timestamp previous_delivery_time) const {
  if (is_bug_planted("late_report") && sequence == 5) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  return std::max({read_clock(), venue_time + 1, previous_delivery_time});
}

SliceIndex WallClockLoop::get_feed_slice() const {
  return find_journal_slice(ticks_.get_ring(), get_key_time(session_->get_queue().get_feed().get_next_key()) - 1);
}

Timestamp WallClockLoop::read_clock() const {
  return std::max({clock_.get_time(), last_stamp_.time + 1, session_->get_queue().get_time() + 1});
}

}  // namespace lomond
