// Orders a strategy's inputs by (delivery time, source, source sequence). Every path and reader uses this merge.
// A compute_delay postpones the deliveries and keeps that order, so a barrier refers to the times without it.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "runtime/delivery/environment.h"
#include "runtime/delivery/feed_cursor.h"
#include "runtime/delivery/feed_run.h"
#include "runtime/delivery/input.h"

namespace lomond {

class InputQueue {
 public:
  InputQueue(const SessionHeader& header, SliceSource& slices, QueuePosition position);

  // Takes what concerns inputs from an entry: a report, a timer command or a delivery stamp.
  void add_entry(const SessionEntry& entry);
  void add_report(const ReportInput& report);
  // The command takes effect after output.input_count inputs.
  void add_timer_command(const Output& output);

  // Returns the next input, or nullptr if a new report with the delivery time `barrier` would precede it, or if it
  // is a report beyond the first max_report_count.
  const Input* take_input(Timestamp barrier, std::uint64_t max_report_count = UINT64_MAX);

  // Returns up to max_count of the inputs that take_input would return next, with `digest` as that of the earlier ones.
  // It may have no events even if a feed event is next. Otherwise at least one can be consumed.
  FeedRun peek_feed_run(Timestamp barrier, std::uint64_t max_count, std::uint64_t digest);
  // Takes the consumed events of the last peek_feed_run.
  void take_feed_run(const FeedRun& run);

  // Starts loading the next feed events, which a wait has evicted from the caches.
  [[gnu::always_inline]] void prefetch_inputs() const { feed_.prefetch_events(); }

  std::uint64_t get_input_count() const { return position_.input_count; }
  std::uint64_t get_report_count() const { return position_.report_count; }
  Timestamp get_time() const { return position_.time; }
  bool is_drained() const { return position_.is_closed && reports_.empty() && feed_.get_next_time() == kNever; }
  // Ignores delivery stamps.
  Timestamp get_timer_due_time() const {
    return timers_.empty() || position_.is_closed ? kNever : timers_.begin()->due_time;
  }
  QueuePosition get_position();
  const boost::circular_buffer<ReportInput>& get_pending_reports() const { return reports_; }
  // The stamps that may still deliver an input, and always the latest.
  const std::deque<DeliveryStamp>& get_stamps() const { return stamps_; }
  FeedCursor& get_feed() { return feed_; }

 private:
  Timestamp get_feed_time() const;
  Timestamp get_timed_feed_time() const;
  Timestamp get_report_time() const { return reports_.empty() ? kNever : reports_.front().get_delivery_time(); }
  void count_feed_events(std::size_t count, Timestamp last_time);
  // With a compute_delay, count is 1 and the queue's time becomes the end of the input's processing.
  void count_inputs(std::size_t count, Timestamp last_time);
  Input take_feed_event(Timestamp time);
  Input take_report();
  Input take_timer(Timestamp time);
  DeliveryStamp find_feed_stamp(Timestamp exchange_time) const;
  Timestamp get_timer_time() const;
  void apply_timer_commands() {
    while (!timer_commands_.empty() && timer_commands_.front().input_count <= position_.input_count) {
      apply_next_timer_command();
    }
  }
  void apply_next_timer_command();
  void schedule_timer(PendingTimer timer, Timestamp earliest_time);

  InputDelays delays_;
  Duration clock_offset_;
  bool is_stamped_;
  bool is_replay_;
  bool has_compute_delay_;
  bool is_feed_timed_;
  QueuePosition position_;
  FeedCursor feed_;
  Input input_;
  ReportInput current_report_;
  boost::circular_buffer<ReportInput> reports_;  // A deque would allocate for every four reports.
  std::deque<DeliveryStamp> stamps_;
  std::deque<Output> timer_commands_;
  std::set<PendingTimer> timers_;
  std::set<PendingTimer>::node_type spare_timer_node_;  // Saves an allocation for each tick.
  boost::unordered_flat_map<TimerId, std::set<PendingTimer>::iterator> timers_by_id_;
};

}  // namespace lomond
