// The successive child processes that run one strategy, with limits on their calls, memory and output.
#pragma once

#include <unistd.h>

#include "adapters/isolation/bounded_log.h"
#include "adapters/isolation/hang_detector.h"
#include "io/process.h"

namespace lomond {

struct StrategyLimits {
  Duration callback_timeout = 20 * kSecond;
  Duration stop_timeout = 10 * kSecond;  // A process that a signal has stopped for this long is killed.
  std::uint32_t memory_mib = 4096;
  std::uint32_t log_mib = 8;
  bool limits_helper_threads = false;  // See limit_helper_weight.
};

struct ProcessExit {
  enum class Kind : std::uint8_t {
    kOwnExit,              // It exited or crashed.
    kInfrastructureError,  // Lomond's own code ended it with an error message, as after a failure of the machine.
    kInternalError,        // A LOMOND_CHECK failed, or it crashed before any code of the strategy ran.
    kOutsideKill,
    kCallTimeout,
    kMemoryLimit,
    kShiftedClock,  // It ended after it had read the shifted clock, which can be the cause. See clock_shift.h.
    kStrayWrite,    // It damaged the memory that it shares with its parent, so its call is unknown.
  };

  Kind kind = Kind::kOwnExit;
  CallId call = CallMonitor::kNoCall;
  std::string reason;
  CallId last_call = CallMonitor::kNoCall;  // That had ended.
  CallMonitor::FailedCheckRecord failed_check;
  bool is_injected = false;                            // By inject_kill.
  HaltCause halt_cause = HaltCause::kStrategyFailure;  // If the failure repeats in a call.
};

// Prepares the calling process for a strategy's code.
void configure_strategy_process();
// Calls exit_after_strategy, under the limits of a call.
[[noreturn]] void exit_strategy_process(CallMonitor& monitor);

class StrategyProcess {
 public:
  using WarningHandler = std::function<void(const std::string&)>;

  StrategyProcess(EventLoop& loop, CallMonitor& monitor, StrategyLimits limits, WarningHandler on_warning,
                  int log_descriptor = STDERR_FILENO);

  // is_intact validates the memory that has the monitor. A process that has damaged it is killed.
  void set_memory_check(std::function<bool()> is_intact) { is_memory_intact_ = std::move(is_intact); }
  // The descendants of the process end with this one. on_exit may start the next process.
  void start_process(ChildOptions options, std::function<void(const ProcessExit&)> on_exit);
  // Starts a process, and runs the loop and enforces the limits until it has ended.
  ProcessExit run_to_exit(const ChildOptions& options);
  bool is_running() const { return process_.has_value(); }
  // These three require a running process.
  pid_t get_pid() const { return process_->get_pid(); }
  void kill_process() const { process_->send_signal(SIGKILL); }
  void inject_kill() {
    has_injected_kill_ = true;
    kill_process();
  }
  // Kills a process that exceeds a limit, and limits its share of the cores. Call it every
  // HangDetector::kCheckInterval.
  void enforce_limits();
  // Whether the last two enforce_limits found the process in the same call.
  bool is_in_long_call() const { return hang_detector_.is_in_long_call(); }

  // Returns the CPU time that the processes have used since the previous call, as of the last enforce_limits or exit.
  std::uint64_t take_cpu_milliseconds();
  std::size_t get_peak_memory_size() const { return peak_memory_size_; }

 private:
  std::optional<ProcessExit> find_violation(bool is_full_check);
  std::optional<ProcessExit> find_stray_write() const;
  bool check_for_stall_outside_calls();
  ProcessExit finish_process(int wait_status);
  void record_usage(const ProcessUsage& usage);

  EventLoop& loop_;
  CallMonitor& monitor_;
  StrategyLimits limits_;
  WarningHandler on_warning_;
  bool has_reported_crash_ = false;
  std::function<bool()> is_memory_intact_ = [] { return true; };
  HangDetector hang_detector_;
  BoundedLog log_;
  std::optional<ChildProcess> process_;
  std::optional<SharedMapping> failed_check_;  // See CallMonitor::check_descriptor.
  std::optional<ProcessExit> violation_;       // Why enforce_limits killed the process.
  bool has_injected_kill_ = false;
  Duration stop_duration_ = 0;
  CallId observed_last_call_ = CallMonitor::kNoCall;
  Duration idle_duration_ = 0;  // Since that call ended.
  Duration process_cpu_time_ = 0;
  std::uint64_t check_count_ = 0;
  Duration untaken_cpu_time_ = 0;
  std::size_t peak_memory_size_ = 0;
};

}  // namespace lomond
