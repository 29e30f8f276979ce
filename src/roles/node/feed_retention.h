// Which slices an engine keeps for outside listeners on the wall clock. It performs no I/O.
#pragma once

#include <deque>

#include "roles/node/engine_window.h"

namespace lomond {

// Engines answer re-requests for this long after they have sent a packet, within a bound on their memory.
constexpr Duration kFeedHistory = 5 * kSecond;
// A restarted engine of `lomond run` rebuilds only this much of the feed before its window, since strategies wait for
// it.
constexpr Duration kRestoredFeedHistory = kSecond;
// The resolution of kFeedHistory, and of an engine's kLingerTime.
constexpr Duration kFeedSampleInterval = 100 * kMillisecond;
// After the sessions and the feed have ended, clients get this long to read their reports and repair the feed.
constexpr Duration kLingerTime = 2 * kSecond;

// Returns the greatest number of slices that an engine keeps for re-requests.
inline SliceIndex get_max_history_slices(const ClusterShape& shape) {
  constexpr std::uint64_t kMaxHistoryMessageCount = 8 << 20;
  return kMaxHistoryMessageCount / shape.slice_messages + 1;
}

// Counts samples instead of reading a clock, so that only the time in which the engine answers re-requests counts.
class FeedRetention {
 public:
  explicit FeedRetention(SliceIndex max_slice_count) : max_slice_count_(max_slice_count) {}

  // Call it every kFeedSampleInterval. Returns the first slice to keep, or kNoSlice kLingerTime after the end.
  SliceIndex add_sample(SliceIndex sending_slice, bool has_sent_end) {
    samples_.push_back(sending_slice);
    const SliceIndex history_start = samples_.front();
    samples_.pop_front();
    if (has_sent_end) time_since_end_ += kFeedSampleInterval;
    if (time_since_end_ > kLingerTime) return kNoSlice;
    return std::max(history_start, sending_slice - std::min(sending_slice, max_slice_count_));
  }

 private:
  SliceIndex max_slice_count_;
  std::deque<SliceIndex> samples_ = std::deque<SliceIndex>(kFeedHistory / kFeedSampleInterval);
  Duration time_since_end_ = 0;
};

}  // namespace lomond
