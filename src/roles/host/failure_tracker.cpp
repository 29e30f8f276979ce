#include "roles/host/failure_tracker.h"

#include "base/error.h"
#include "base/log.h"

namespace lomond {
namespace {

// The destructor precedes the seal only while one of Lomond's exceptions unwinds the stack.
bool is_infrastructure_error(const ProcessExit& process_exit) {
  return process_exit.kind == ProcessExit::Kind::kInfrastructureError ||
         get_call_kind(process_exit.call) == CallKind::kDestructor;
}

}  // namespace

void FailureTracker::record_exit(const ProcessExit& process_exit, SliceIndex slice_index) {
  // A stray write can imitate such an exit, so only the first one is no failure.
  const bool is_clock_restart =
      process_exit.kind == ProcessExit::Kind::kShiftedClock && !std::exchange(needs_real_clock_, true);
  if (!is_clock_restart) log_error("{}: {}, in {}", name_, process_exit.reason, describe_call(process_exit.call));
  if (is_clock_restart) {
    log_info("{} starts again with the real system clock", name_);
  } else if (process_exit.kind == ProcessExit::Kind::kOutsideKill) {
    record_outside_kill(process_exit, slice_index);
  } else if (process_exit.kind == ProcessExit::Kind::kInternalError) {
    if (++internal_error_count_ >= kMaxFailureCount)
      suspension_ = fmt::format("{}, {} times", process_exit.reason, internal_error_count_);
  } else if (is_infrastructure_error(process_exit)) {
    record_infrastructure_error(process_exit);
  } else if (process_exit.kind == ProcessExit::Kind::kStrayWrite) {
    fatal_call_ = CallMonitor::kFirstCall;
    fatal_cause_ = HaltCause::kStrategyFailure;
    fatal_reason_ = process_exit.reason;
  } else if (process_exit.kind == ProcessExit::Kind::kOwnExit && process_exit.call == CallMonitor::kNoCall) {
    record_worker_failure(process_exit);
  } else {
    record_strategy_failure(process_exit);
  }
  monitor_.needs_real_clock = needs_real_clock_;
  monitor_.set_fatal_call(fatal_call_, fatal_cause_, fatal_reason_);
  if (process_exit.failed_check.call != CallMonitor::kNoCall) fatal_check_ = process_exit.failed_check;
  monitor_.failed_check = fatal_check_;
}

// A leak exhausts the memory at a slightly different event each time, so progress only offsets one kill.
void FailureTracker::record_outside_kill(const ProcessExit& process_exit, SliceIndex slice_index) {
  if (process_exit.is_injected) return;
  const CallId call = process_exit.call != CallMonitor::kNoCall ? process_exit.call : process_exit.last_call;
  const std::uint64_t event_index = call != CallMonitor::kNoCall ? get_call_event_index(call) : 0;
  const bool has_progress = event_index > killed_event_index_ || slice_index > killed_slice_index_;
  killed_event_index_ = std::max(killed_event_index_, event_index);
  killed_slice_index_ = std::max(killed_slice_index_, slice_index);
  kill_count_ = has_progress ? std::max(kill_count_ - 1, 1) : kill_count_ + 1;
  if (kill_count_ < kMaxKillCount) return;
  suspension_ =
      fmt::format("{} {} times without progress; check the machine's free memory", process_exit.reason, kill_count_);
}

void FailureTracker::record_infrastructure_error(const ProcessExit& process_exit) {
  if (++infrastructure_error_count_ >= kMaxFailureCount) throw Error("{} cannot run: {}", name_, process_exit.reason);
}

void FailureTracker::record_worker_failure(const ProcessExit& process_exit) {
  if (++worker_failure_count_ < kMaxFailureCount) return;
  if (fatal_call_ == CallMonitor::kFirstCall) {
    throw Error("{} cannot be sealed: {}", name_, process_exit.reason);
  }
  schedule_halt(HaltCause::kWorkerFailure, process_exit.call, process_exit.reason);
}

void FailureTracker::record_strategy_failure(const ProcessExit& process_exit) {
  // A restarted process makes calls such as on_save at other event indexes.
  const CallKind kind = get_call_kind(process_exit.call);
  const bool is_repeated =
      process_exit.call == failed_call_ || (kind != CallKind::kInput && kind == get_call_kind(failed_call_));
  failed_call_ = process_exit.call;
  ++strategy_failure_count_;
  const bool was_halting = fatal_call_ != CallMonitor::kNoCall;
  if (is_repeated || was_halting || strategy_failure_count_ >= kMaxFailureCount ||
      process_exit.kind == ProcessExit::Kind::kMemoryLimit) {
    schedule_halt(process_exit.halt_cause, process_exit.call, process_exit.reason);
  }
}

// One process may try to reach the call, which saves the events before it.
void FailureTracker::schedule_halt(HaltCause cause, CallId call, const std::string& reason) {
  const bool reaches_call = call != CallMonitor::kNoCall && fatal_call_ == CallMonitor::kNoCall;
  fatal_call_ = reaches_call ? call : CallMonitor::kFirstCall;
  fatal_cause_ = cause;
  fatal_reason_ = reaches_call ? reason : fmt::format("{}, in {}", reason, describe_call(call));
}

}  // namespace lomond
