// Decides when a strategy's crashes or hangs halt it instead of restarting its process.
#pragma once

#include <csignal>

#include "adapters/hang_detector.h"

namespace lomond {

class FailureTracker {
 public:
  FailureTracker(std::string name, CallMonitor& monitor, Duration callback_timeout)
      : name_(std::move(name)), monitor_(monitor), hang_detector_(monitor, callback_timeout) {}

  // Call it every HangDetector::kCheckInterval; returns true if the process must be killed.
  bool check_for_hang(pid_t pid) { return hang_detector_.check_for_hang(pid); }
  // Prepares the monitor for the next process, which halts the session if the failure has repeated. Throws Error if
  // even that process failed.
  void record_exit(int wait_status);

 private:
  std::string name_;
  CallMonitor& monitor_;
  HangDetector hang_detector_;
  std::uint64_t failed_call_ = CallMonitor::kNoCall;
  int repeat_count_ = 0;  // Exits in failed_call_.
  int failure_count_ = 0;
};

}  // namespace lomond
