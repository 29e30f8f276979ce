#include "runtime/delivery/timed_delays.h"

#include <algorithm>
#include <limits>

#include "base/hash.h"

namespace lomond {
namespace {

// Limits the cost of find_earliest_end where samples are much denser than their delays are long.
constexpr int kMaxSearchedIntervals = 16;

Duration select_delay(std::span<const Duration> delays, std::uint64_t bits) {
  return delays[scale_random(mix_bits(bits), delays.size())];
}

}  // namespace

TimedDelays::TimedDelays(const DelayDistribution& distribution)
    : samples_(read_timed_samples(distribution)), min_delay_(std::ranges::min(samples_.delays)) {}

TimedDelays::Interval TimedDelays::find_interval(Timestamp time) const {
  const auto find_delays = [&](Timestamp sample_time) {
    const auto range = std::ranges::equal_range(samples_.times, sample_time);
    return samples_.delays.subspan(range.begin() - samples_.times.begin(), range.size());
  };
  const auto next = std::ranges::upper_bound(samples_.times, time);
  if (next == samples_.times.begin())
    return {std::numeric_limits<Timestamp>::min(), *next, find_delays(*next), find_delays(*next)};
  if (next == samples_.times.end()) return {next[-1], kNever, find_delays(next[-1]), find_delays(next[-1])};
  return {next[-1], *next, find_delays(next[-1]), find_delays(*next)};
}

Duration TimedDelays::draw_delay(std::uint64_t bits, Timestamp time) const {
  const Interval& interval = get_interval(time);
  const bool is_later =
      interval.earlier_delays.data() != interval.later_delays.data() &&
      time - interval.start_time > static_cast<Duration>(scale_random(bits, interval.end_time - interval.start_time));
  return select_delay(is_later ? interval.later_delays : interval.earlier_delays, bits);
}

Timestamp TimedDelays::find_earliest_end(std::uint64_t bits, Timestamp time) const {
  Interval interval = get_interval(time);
  Timestamp earliest_end = time + select_delay(interval.earlier_delays, bits);
  for (int count = 0; count < kMaxSearchedIntervals; ++count) {
    earliest_end = std::min(earliest_end, time + select_delay(interval.later_delays, bits));
    if (interval.end_time >= earliest_end - min_delay_) return earliest_end;
    interval = find_interval(time = interval.end_time);
  }
  return std::min(earliest_end, time + min_delay_);
}

}  // namespace lomond
