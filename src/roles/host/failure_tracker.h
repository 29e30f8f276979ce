// Decides whether a session restarts after a failure of its process. Only the strategy's own failures halt it. Others
// can *suspend* it, which leaves its stream open for the repeated command while the other strategies finish.
#pragma once

#include "adapters/isolation/strategy_process.h"
#include "book/slice.h"

namespace lomond {

class FailureTracker {
 public:
  // Of failures in different calls, and separately of failures outside all calls and of each kind of error.
  static constexpr int kMaxFailureCount = 4;
  // Of outside kills without progress. A process that exhausts the machine's memory would otherwise restart forever.
  static constexpr int kMaxKillCount = 32;

  FailureTracker(std::string name, CallMonitor& monitor) : name_(std::move(name)), monitor_(monitor) {}

  // Prepares the monitor for the next process, which halts the session if the failure has repeated. Throws Error if
  // the machine keeps failing, which leaves the session open for another machine or a resumed run. slice_index is the
  // first slice that the session has not released.
  void record_exit(const ProcessExit& process_exit, SliceIndex slice_index = 0);
  // Returns why no further process may start, or nullopt.
  const std::optional<std::string>& get_suspension() const { return suspension_; }

 private:
  void record_outside_kill(const ProcessExit& process_exit, SliceIndex slice_index);
  void record_infrastructure_error(const ProcessExit& process_exit);
  void record_worker_failure(const ProcessExit& process_exit);
  void record_strategy_failure(const ProcessExit& process_exit);
  void schedule_halt(HaltCause cause, CallId call, const std::string& reason);

  std::string name_;
  CallMonitor& monitor_;  // It is never read, because a strategy can overwrite it.
  CallId fatal_call_ = CallMonitor::kNoCall;
  HaltCause fatal_cause_ = HaltCause::kStrategyFailure;
  std::string fatal_reason_;
  CallMonitor::FailedCheckRecord fatal_check_;
  std::optional<std::string> suspension_;
  bool needs_real_clock_ = false;
  // The highest at any kill.
  std::uint64_t killed_event_index_ = 0;
  SliceIndex killed_slice_index_ = 0;
  int kill_count_ = 0;
  int infrastructure_error_count_ = 0;
  int internal_error_count_ = 0;
  CallId failed_call_ = CallMonitor::kNoCall;
  int strategy_failure_count_ = 0;
  int worker_failure_count_ = 0;
};

}  // namespace lomond
