// Decides when a strategy's crashes or hangs halt it instead of restarting its process.
#pragma once

#include <csignal>

#include "runtime/strategy_runner.h"

namespace lomond {

class FailureTracker {
 public:
  static constexpr Duration kCheckInterval = 100 * kMillisecond;

  FailureTracker(std::string name, CallMonitor& monitor, Duration callback_timeout)
      : name_(std::move(name)), monitor_(monitor), callback_timeout_(callback_timeout) {}

  // Call it every kCheckInterval; returns true if the process must be killed. Counting calls instead of reading a
  // clock keeps a pause of the whole host from looking like a hang.
  bool check_for_hang();
  // Prepares the monitor for the next process, which halts the session if the failure has repeated. Throws Error if
  // even that process failed.
  void record_exit(int wait_status);

 private:
  std::string name_;
  CallMonitor& monitor_;
  Duration callback_timeout_;
  std::uint64_t observed_call_ = CallMonitor::kNoCall;
  Duration call_duration_ = 0;
  std::uint64_t failed_call_ = CallMonitor::kNoCall;
  int repeat_count_ = 0;  // Exits in failed_call_.
  int failure_count_ = 0;
};

}  // namespace lomond
