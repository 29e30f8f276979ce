#include "adapters/isolation/hang_detector.h"

#include <algorithm>
#include <utility>

namespace lomond {

bool HangDetector::check_for_hang(pid_t pid) {
  if (has_hung()) return true;
  const CallId call = monitor_.current_call;
  const std::uint64_t call_count = monitor_.other_call_count;
  const bool is_same_call = call == observed_call_ && call_count == observed_call_count_;
  observed_call_ = call;
  observed_call_count_ = call_count;
  is_in_long_call_ = is_same_call && call != CallMonitor::kNoCall;
  if (call == CallMonitor::kNoCall) return false;
  const auto [is_runnable, cpu_time] = read_activity_(pid);
  const Duration cpu_duration =
      std::clamp<Duration>(cpu_time - std::exchange(observed_cpu_time_, cpu_time), 0, kCheckInterval);
  call_duration_ = is_same_call ? call_duration_ + (is_runnable ? cpu_duration : kCheckInterval) : 0;
  return has_hung();
}

bool HangDetector::take_hang() {
  observed_call_ = CallMonitor::kNoCall;
  is_in_long_call_ = false;
  return std::exchange(call_duration_, 0) > callback_timeout_;
}

}  // namespace lomond
