// Orders a strategy's inputs by (delivery time, source, source sequence). Every path and reader uses this merge.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "runtime/environment.h"
#include "runtime/feed_cursor.h"
#include "runtime/input.h"

namespace lomond {

class InputQueue {
 public:
  InputQueue(const SessionHeader& header, SliceSource& slices, QueuePosition position);

  // Takes what concerns inputs from an entry: a report, a timer command or a delivery stamp.
  void add_entry(const SessionEntry& entry);
  void add_report(const ReportInput& report);
  // The command takes effect after output.input_count inputs.
  void add_timer_command(const Output& output);

  // Returns the next input, or nullptr if a new report with the delivery time `barrier` would precede it.
  [[gnu::always_inline]] const Input* take_input(Timestamp barrier) {
    const Input* input = nullptr;
    take_feed_run(barrier, [&](const Input& event) {
      input = &(input_ = event);
      return false;
    });
    return input != nullptr ? input : select_input(barrier);
  }

  // Passes the next inputs to `consume` while it returns true and they are known to be feed events. It may pass none.
  template <typename Consumer>
  [[gnu::always_inline]] void take_feed_run(Timestamp barrier, Consumer consume) {
    const Timestamp end_time = std::min(barrier, feed_run_end_);
    while (feed_.has_event() && position_.input_count < next_command_input_count_) {
      const Timestamp time = get_feed_time();
      if (time > end_time || !consume(take_feed_event(time))) return;
    }
  }

  std::uint64_t get_input_count() const { return position_.input_count; }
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
  [[gnu::always_inline]] Timestamp get_feed_time() const {
    const Timestamp time = feed_.get_next_time();
    if (is_stamped_) [[unlikely]] {
      return find_feed_stamp(time);
    }
    return std::max(position_.last_feed_time, time + feed_delays_[position_.feed_count % kFeedDelayBlockSize]);
  }

  [[gnu::always_inline]] Input take_feed_event(Timestamp time) {
    if (++position_.feed_count % kFeedDelayBlockSize == 0) [[unlikely]] {
      environment_.draw_feed_delays(position_.feed_count, feed_delays_);
    }
    position_.last_feed_time = time;
    const MarketEvent* event = feed_.take_event();
    return count_input({.delivery_time = time, .event = event, .ends_snapshot = feed_.ends_snapshot(*event)});
  }

  Input count_input(const Input& input) {
    ++position_.input_count;
    position_.time = input.delivery_time;
    return input;
  }

  const Input* select_input(Timestamp barrier);
  Input take_report();
  Input take_timer(Timestamp time);
  Timestamp find_feed_stamp(Timestamp exchange_time) const;
  Timestamp get_timer_time() const;
  void apply_timer_commands();
  void schedule_timer(PendingTimer timer, Timestamp earliest_time);

  Environment environment_;
  Duration clock_offset_;
  bool is_stamped_;
  bool is_replay_;
  QueuePosition position_;
  FeedCursor feed_;
  // No report or timer precedes a feed event that is delivered at or before this time.
  Timestamp feed_run_end_ = -1;
  std::uint64_t next_command_input_count_ = 0;
  FeedDelayBlock feed_delays_;  // Of the block that has the next feed event.
  Input input_;
  ReportInput current_report_;
  boost::circular_buffer<ReportInput> reports_;  // A deque would allocate for every four reports.
  std::deque<DeliveryStamp> stamps_;
  std::deque<Output> timer_commands_;
  std::set<PendingTimer> timers_;
  boost::unordered_flat_map<TimerId, std::set<PendingTimer>::iterator> timers_by_id_;
};

}  // namespace lomond
