// Delays that follow the time of day: a message gets the delay of the measured sample before or after its own time.
#pragma once

#include <cstdint>

#include "runtime/stream/shared_inputs.h"

namespace lomond {

// `bits` is a message's random number. It selects the time between two samples from which the later one applies, and
// one of the samples that have equal times. Not thread-safe.
class TimedDelays {
 public:
  explicit TimedDelays(const DelayDistribution& distribution);

  Duration draw_delay(std::uint64_t bits, Timestamp time) const;
  // Returns a lower bound of t + draw_delay(bits, t) for all t >= time. It is at least `time`.
  Timestamp find_earliest_end(std::uint64_t bits, Timestamp time) const;

 private:
  // The samples at consecutive times. Outside the measured period, both ranges are the same.
  struct Interval {
    Timestamp start_time = 0;
    Timestamp end_time = 0;
    std::span<const Duration> earlier_delays;
    std::span<const Duration> later_delays;
  };

  Interval find_interval(Timestamp time) const;
  const Interval& get_interval(Timestamp time) const {
    if (time < interval_.start_time || time >= interval_.end_time) interval_ = find_interval(time);
    return interval_;
  }

  TimedSamples samples_;
  Duration min_delay_;
  mutable Interval interval_;  // Of the last lookup.
};

}  // namespace lomond
