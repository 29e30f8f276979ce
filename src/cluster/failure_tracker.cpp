#include "cluster/failure_tracker.h"

#include <sys/wait.h>

#include "base/error.h"
#include "base/log.h"
#include "io/process.h"

namespace lomond {
namespace {
// Of failures in different calls, and of kills from outside (such as for lack of memory) in one call.
constexpr int kMaxFailureCount = 4;
}  // namespace

void FailureTracker::record_exit(int wait_status) {
  const std::uint64_t call = monitor_.current_call.exchange(CallMonitor::kNoCall);
  const bool has_hung = hang_detector_.take_hang();
  const int signal = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
  const bool was_killed = !has_hung && (signal == SIGKILL || signal == SIGTERM);
  const std::string reason = has_hung ? "the strategy exceeded cluster.callback_timeout"
                                      : "the worker ended with " + describe_wait_status(wait_status);
  log_error("{}: {}", name_, reason);
  if (monitor_.fatal_event_index == CallMonitor::kOtherCall && !was_killed)
    throw Error("{} cannot be sealed: {}", name_, reason);

  repeat_count_ = std::exchange(failed_call_, call) == call && call != CallMonitor::kNoCall ? repeat_count_ + 1 : 1;
  failure_count_ += was_killed ? 0 : 1;
  if (repeat_count_ < (was_killed ? kMaxFailureCount : 2) && failure_count_ < kMaxFailureCount) return;
  monitor_.fatal_event_index = failure_count_ < kMaxFailureCount ? call : CallMonitor::kOtherCall;
  monitor_.fatal_reason = {};
  reason.copy(monitor_.fatal_reason.data(), monitor_.fatal_reason.size() - 1);
}

}  // namespace lomond
