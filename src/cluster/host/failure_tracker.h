// Decides when the failures of a strategy's processes halt its session instead of restarting it, and whose they are.
#pragma once

#include "adapters/isolation/strategy_process.h"

namespace lomond {

class FailureTracker {
 public:
  // Of failures in different calls, and separately of failures outside all calls and of infrastructure errors.
  static constexpr int kMaxFailureCount = 4;
  // Of outside kills in calls, without progress. A strategy that exhausts the machine's memory would otherwise restart
  // forever.
  static constexpr int kMaxKillCount = 32;

  FailureTracker(std::string name, CallMonitor& monitor) : name_(std::move(name)), monitor_(monitor) {}

  // Prepares the monitor for the next process, which halts the session if the failure has repeated. Throws Error if
  // the machine or Lomond keeps failing, which leaves the session open for another machine or a resumed run.
  void record_exit(const ProcessExit& process_exit);

 private:
  void record_outside_kill(const ProcessExit& process_exit);
  void record_infrastructure_error(const ProcessExit& process_exit);
  void record_worker_failure(const ProcessExit& process_exit);
  void record_strategy_failure(const ProcessExit& process_exit);
  void schedule_halt(HaltCause cause, CallId call, const std::string& reason);

  std::string name_;
  CallMonitor& monitor_;  // It is never read, because a strategy can overwrite it.
  CallId fatal_call_ = CallMonitor::kNoCall;
  HaltCause fatal_cause_ = HaltCause::kStrategyFailure;
  std::string fatal_reason_;
  CallId furthest_killed_call_ = CallMonitor::kNoCall;
  int kill_count_ = 0;
  int infrastructure_error_count_ = 0;
  CallId failed_call_ = CallMonitor::kNoCall;
  int strategy_failure_count_ = 0;
  int worker_failure_count_ = 0;
};

}  // namespace lomond
