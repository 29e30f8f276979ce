// Assigns arrival times to an outside client's messages. It performs no I/O.
#pragma once

#include "venue/throttle.h"

namespace lomond {

// A message normally arrives when the gateway reads it. A gateway that has stalled reads a backlog at once, which the
// throttle would reject. The pacer delays such messages until the throttle admits them, by at most the stall's
// duration.
class ArrivalPacer {
 public:
  explicit ArrivalPacer(const VenueLimits& limits) : limits_(limits) {}

  // The gateway may have read no socket from start_time to end_time. Call it before each message.
  void record_stall(Timestamp start_time, Timestamp end_time) {
    const Duration duration = std::max<Duration>(0, end_time - start_time);
    const bool has_backlog =
        start_time <= backlog_end_time_ || end_time < throttle_.get_refill_time(limits_, limits_.throttle_burst);
    if (has_backlog && duration < max_delay_) return;
    max_delay_ = duration;
    backlog_end_time_ = end_time + duration;
  }

  // is_charged states whether the message counts for the throttle.
  Timestamp assign_arrival_time(Timestamp read_time, bool is_charged) {
    Timestamp time = std::max(read_time, throttle_.last_time);
    if (is_charged) {
      const Timestamp refill_time = throttle_.get_refill_time(limits_, 1);
      if (refill_time > time && refill_time + kMargin <= read_time + max_delay_) time = refill_time + kMargin;
      throttle_.admit_message(limits_, time);
    }
    return std::min(time, read_time + max_delay_);
  }

 private:
  // The session may raise an arrival time by a few nanoseconds, so that it follows the last report.
  static constexpr Duration kMargin = kMicrosecond;

  VenueLimits limits_;
  Throttle throttle_;  // A copy of the venue's.
  Duration max_delay_ = 0;
  Timestamp backlog_end_time_ = 0;
};

}  // namespace lomond
