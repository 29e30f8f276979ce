#include "runtime/delivery/input_queue.h"

#include <utility>

namespace lomond {

InputQueue::InputQueue(const SessionHeader& header, SliceSource& slices, QueuePosition position)
    : delays_(header.config),
      clock_offset_(header.config.environment.clock_offset),
      is_stamped_(header.config.has_stamps()),
      is_replay_(header.is_replay),
      has_compute_delay_(!is_stamped_ && header.config.environment.has_compute_delay()),
      is_feed_timed_(!is_stamped_ && delays_.is_feed_timed()),
      position_(std::move(position)),
      feed_(header.config.strategy, slices, position_.next_key) {
  position_.time = std::max(position_.time, header.config.strategy.start_time);
  position_.last_feed_time = std::max(position_.last_feed_time, header.config.strategy.start_time);
  delays_.draw_feed_delays(position_.feed_count - position_.feed_count % kFeedDelayBlockSize);
  for (const auto& timer : std::exchange(position_.timers, {})) {
    timers_by_id_[timer.timer_id] = timers_.insert(timer).first;
  }
}

void InputQueue::add_entry(const SessionEntry& entry) {
  if (const auto* report = std::get_if<ReportInput>(&entry)) {
    add_report(*report);
  } else if (const auto* output = std::get_if<Output>(&entry)) {
    if (!is_replay_ && std::holds_alternative<TimerOutput>(output->command)) add_timer_command(*output);
  } else if (const auto* timer = std::get_if<InheritedTimer>(&entry)) {
    add_timer_command(timer->output);
  } else if (const auto* stamp = std::get_if<DeliveryStamp>(&entry)) {
    stamps_.push_back(*stamp);
  }
}

void InputQueue::add_report(const ReportInput& report) {
  if (reports_.full()) reports_.set_capacity(2 * reports_.capacity() + 1);
  reports_.push_back(report);
}

void InputQueue::add_timer_command(const Output& output) { timer_commands_.push_back(output); }

QueuePosition InputQueue::get_position() {
  apply_timer_commands();
  QueuePosition position = position_;
  position.next_key = feed_.get_next_key();
  position.timers.assign(timers_.begin(), timers_.end());
  return position;
}

const Input* InputQueue::take_input(Timestamp barrier, std::uint64_t max_report_count) {
  barrier = std::min(barrier, kNever - 1);
  apply_timer_commands();
  const Timestamp report_time = get_report_time();
  const Timestamp timer_time = get_timer_time();
  for (Timestamp time = get_feed_time(); time <= std::min({barrier, report_time, timer_time}); time = get_feed_time()) {
    if (feed_.has_event()) return &(input_ = take_feed_event(time));
    feed_.load_next_slice();
  }
  if (report_time <= std::min(barrier, timer_time))
    return position_.report_count < max_report_count ? &(input_ = take_report()) : nullptr;
  return timer_time < barrier ? &(input_ = take_timer(timer_time)) : nullptr;
}

FeedRun InputQueue::peek_feed_run(Timestamp barrier, std::uint64_t max_count, std::uint64_t digest) {
  if (!feed_.has_event() || feed_.is_in_snapshot()) return {};
  if (has_compute_delay_ || is_feed_timed_) return {};
  apply_timer_commands();
  const Timestamp first_time = get_feed_time();
  const Timestamp end_time = std::min({barrier, get_report_time(), get_timer_time(), kNever - 1});
  std::span events = feed_.get_batch();
  if (first_time > end_time || events.front()->key < feed_.get_next_key()) return {};

  if (!timer_commands_.empty()) {
    max_count = std::min(max_count, timer_commands_.front().input_count - position_.input_count);
  }
  const std::span delays = delays_.get_feed_delays(position_.feed_count);
  events = events.first(std::min({max_count, events.size(), delays.size()}));
  if (!is_stamped_) return {events, delays.data(), end_time, first_time, feed_.get_next_key(), digest};

  // The events of one stamp are all delivered at its time.
  static constexpr auto kIgnoredDelays = [] {
    std::array<Duration, kFeedDelayBlockSize> block{};
    block.fill(-kNever);
    return block;
  }();
  const Timestamp feed_end_time = find_feed_stamp(feed_.get_next_time()).feed_end_time;
  const auto end = std::ranges::find_if(events, [&](auto* event) { return get_key_time(event->key) >= feed_end_time; });
  return {{events.begin(), end}, kIgnoredDelays.data(), end_time, first_time, feed_.get_next_key(), digest};
}

void InputQueue::take_feed_run(const FeedRun& run) {
  if (run.count == 0) return;
  count_feed_events(run.count, run.time);
  feed_.skip_events(run.count);
}

Timestamp InputQueue::get_feed_time() const {
  const Timestamp time = feed_.get_next_time();
  if (is_stamped_) return find_feed_stamp(time).time;
  if (is_feed_timed_) return std::max(position_.last_feed_time, get_timed_feed_time());
  return std::max(position_.last_feed_time, time + delays_.get_feed_delays(position_.feed_count).front());
}

// Until the next event is loaded, the cursor has only a lower bound of its time.
Timestamp InputQueue::get_timed_feed_time() const {
  const Timestamp time = feed_.get_next_time();
  if (!feed_.has_event()) return delays_.find_earliest_feed_time(position_.feed_count, time);
  return time + delays_.draw_timed_feed_delay(position_.feed_count, time);
}

// Requires that the events belong to one block of delays.
void InputQueue::count_feed_events(std::size_t count, Timestamp last_time) {
  count_inputs(count, position_.last_feed_time = last_time);
  if ((position_.feed_count += count) % kFeedDelayBlockSize == 0) {
    delays_.draw_feed_delays(position_.feed_count);
  }
}

void InputQueue::count_inputs(std::size_t count, Timestamp last_time) {
  if (has_compute_delay_) [[unlikely]] {
    const Timestamp start_time = std::max(position_.time, last_time);
    const Timestamp end_time = start_time + delays_.draw_compute_delay(position_.input_count, start_time);
    last_time = std::max(start_time, std::min(end_time, last_time + kMaxDelay));
  }
  position_.input_count += count;
  position_.time = last_time;
  while (is_stamped_ && stamps_.size() > 1 && stamps_.front().time < last_time) stamps_.pop_front();
}

Input InputQueue::take_feed_event(Timestamp time) {
  const MarketEvent* event = feed_.take_event();
  count_feed_events(1, time);
  return {
      .delivery_time = position_.time, .event = event, .ends_snapshot = feed_.is_in_snapshot() && !feed_.has_event()};
}

Input InputQueue::take_report() {
  current_report_ = reports_.front();
  reports_.pop_front();
  ++position_.report_count;
  if (is_end_of_day(current_report_.report)) position_.is_closed = true;
  count_inputs(1, current_report_.get_delivery_time());
  return {InputSource::kReport, position_.time, nullptr, &current_report_};
}

Input InputQueue::take_timer(Timestamp time) {
  spare_timer_node_ = timers_.extract(timers_.begin());
  PendingTimer timer = spare_timer_node_.value();
  const Timestamp due_time = timer.due_time;
  if (timer.period > 0) {
    timer.deadline += timer.period;
    ++timer.tick_count;
    schedule_timer(timer, due_time);
  } else {
    timers_by_id_.erase(timer.timer_id);
    ++position_.one_shot_timer_count;
  }
  count_inputs(1, time);
  return {.source = InputSource::kTimer,
          .delivery_time = position_.time,
          .timer_id = timer.timer_id,
          .timer_due_time = due_time,
          .is_periodic_timer = timer.period > 0};
}

DeliveryStamp InputQueue::find_feed_stamp(Timestamp exchange_time) const {
  // Most events belong to the stamp of the event before them.
  if (!stamps_.empty() && exchange_time < stamps_.front().feed_end_time) return stamps_.front();
  const auto stamp = std::ranges::upper_bound(stamps_, exchange_time, {}, &DeliveryStamp::feed_end_time);
  return stamp == stamps_.end() ? DeliveryStamp{kNever, kNever} : *stamp;
}

Timestamp InputQueue::get_timer_time() const {
  if (!is_stamped_) return get_timer_due_time();
  const auto stamp = std::ranges::lower_bound(stamps_, get_timer_due_time(), {}, &DeliveryStamp::time);
  return stamp == stamps_.end() ? kNever : stamp->time;
}

void InputQueue::apply_next_timer_command() {
  const auto command = std::get<TimerOutput>(timer_commands_.front().command);
  timer_commands_.pop_front();
  if (!command.is_cancel) {
    // On the wall clock, a stamp that was taken before the timer was set cannot deliver it.
    schedule_timer({0, command.timer_id, command.deadline - clock_offset_, command.period},
                   position_.time + (is_stamped_ ? 1 : 0));
  } else if (const auto found = timers_by_id_.find(command.timer_id); found != timers_by_id_.end()) {
    timers_.erase(found->second);
    timers_by_id_.erase(found);
  }
}

void InputQueue::schedule_timer(PendingTimer timer, Timestamp earliest_time) {
  const Duration delay = is_stamped_ ? 0 : delays_.draw_timer_delay(timer.timer_id, timer.tick_count, timer.deadline);
  timer.due_time = std::max(earliest_time, timer.deadline + delay);
  if (spare_timer_node_) spare_timer_node_.value() = timer;
  timers_by_id_[timer.timer_id] =
      spare_timer_node_ ? timers_.insert(std::move(spare_timer_node_)).position : timers_.insert(timer).first;
}

}  // namespace lomond
