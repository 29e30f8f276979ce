// Finds a strategy's call that exceeds callback_timeout, from outside its process.
#pragma once

#include <functional>

#include "adapters/isolation/thread_activity.h"
#include "runtime/strategy/call_monitor.h"

namespace lomond {

// Neither a pause of the whole host nor a wait for a core counts toward the timeout, so load cannot halt a strategy.
class HangDetector {
 public:
  // It is the resolution of callback_timeout. Each check reads the state of every worker.
  static constexpr Duration kCheckInterval = 100 * kMillisecond;

  HangDetector(const CallMonitor& monitor, Duration callback_timeout,
               std::function<ThreadActivity(pid_t)> read_activity = read_call_activity)
      : monitor_(monitor), callback_timeout_(callback_timeout), read_activity_(std::move(read_activity)) {}

  // Call it every kCheckInterval. Once it has returned true, it does so until take_hang.
  bool check_for_hang(pid_t pid);
  // Returns whether the process had hung, and prepares for the next process.
  bool take_hang();
  CallId get_observed_call() const { return observed_call_; }
  bool is_in_long_call() const { return is_in_long_call_; }

 private:
  bool has_hung() const { return call_duration_ > callback_timeout_; }

  const CallMonitor& monitor_;
  Duration callback_timeout_;
  std::function<ThreadActivity(pid_t)> read_activity_;
  CallId observed_call_ = CallMonitor::kNoCall;
  std::uint64_t observed_call_count_ = 0;
  Duration observed_cpu_time_ = 0;
  Duration call_duration_ = 0;
  bool is_in_long_call_ = false;
};

}  // namespace lomond
