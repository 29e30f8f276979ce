// Divides the time of a session's process among computing and its waits. Each activity is a counter of nanoseconds.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "lomond/types.h"

namespace lomond {

enum class Activity : std::uint8_t { kCompute, kCommit, kGateway, kFeed, kRecovery };
inline constexpr std::array<std::string_view, 5> kActivityCounters{"compute_ns", "commit_blocked_ns",
                                                                   "exchange_wait_ns", "feed_wait_ns", "recovery_ns"};

// Counts the calling thread's time as kCompute until stop_activity_timer. The counters may be those of a process that
// has died, whose last activity then ends now.
void start_activity_timer();
void stop_activity_timer();

// The counter of the current activity holds its total minus the activity's start time, so that another process can
// include a wait that has not ended. Returns the total at monotonic time `now`.
constexpr std::uint64_t get_activity_total(std::uint64_t counter_value, Timestamp now) {
  return static_cast<std::int64_t>(counter_value) < 0 ? counter_value + now : counter_value;
}

// Has no effect inside another one, or on a thread without the timer.
class ScopedActivity {
 public:
  explicit ScopedActivity(Activity activity);
  ScopedActivity(const ScopedActivity&) = delete;
  ScopedActivity& operator=(const ScopedActivity&) = delete;
  ~ScopedActivity();

 private:
  bool is_outermost_;
};

}  // namespace lomond
