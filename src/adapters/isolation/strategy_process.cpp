#include "adapters/isolation/strategy_process.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <cstdio>
#include <fstream>

#include "base/parallel.h"
#include "base/text/units.h"
#include "runtime/strategy/error_recording.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

// A host has thousands of processes, so it looks for what is rare only at every tenth check.
constexpr std::uint64_t kChecksPerFullCheck = 10;

bool is_termination_request(int wait_status) {
  // The kernel sends SIGXCPU at `ulimit -t`, and batch schedulers send the last two before they end a job.
  constexpr std::array kSignals{SIGKILL, SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGXCPU, SIGUSR1, SIGUSR2};
  return WIFSIGNALED(wait_status) && std::ranges::count(kSignals, WTERMSIG(wait_status)) > 0;
}

// These are the statuses of exit_with_error, and of an exception that reaches main.
bool is_error_status(int wait_status) {
  return WIFEXITED(wait_status) && (WEXITSTATUS(wait_status) == 2 || WEXITSTATUS(wait_status) == 3);
}

}  // namespace

void configure_strategy_process() {
  // A core dump would include the whole ring and stall the host's other strategies. `lomond replay` reproduces a crash.
  const rlimit no_core_dump{};
  setrlimit(RLIMIT_CORE, &no_core_dump);
  // A machine that runs out of memory then loses its largest strategy's process instead of a node.
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  // Standard output is a pipe, and a crash must not lose the lines before it.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
}

void exit_strategy_process(CallMonitor& monitor) {
  monitor.begin_call(make_call_id(CallKind::kDestructor, 0));  // A write to one of the strategy's files can block.
  exit_after_strategy();
}

StrategyProcess::StrategyProcess(EventLoop& loop, CallMonitor& monitor, StrategyLimits limits,
                                 WarningHandler on_warning, int log_descriptor)
    : loop_(loop),
      monitor_(monitor),
      limits_(limits),
      on_warning_(std::move(on_warning)),
      hang_detector_(monitor, limits.callback_timeout),
      log_(loop, log_descriptor, std::size_t{limits.log_mib} << 20, [this] {
        on_warning_(fmt::format("the strategy's output exceeded cluster.strategy_log_mib = {}; the rest is discarded",
                                limits_.log_mib));
      }) {}

void StrategyProcess::start_process(ChildOptions options, std::function<void(const ProcessExit&)> on_exit) {
  const FileDescriptor log = log_.open_write_end();
  options.log_descriptor = log.get();
  options.lifetime = ChildLifetime::kEndsWithDescendants;
  const FileDescriptor check_file = create_memory_file(sizeof(CallMonitor::FailedCheckRecord));
  std::construct_at(failed_check_.emplace(check_file.get(), true).get_data<CallMonitor::FailedCheckRecord>());
  monitor_.check_descriptor = kFirstInheritedDescriptor + static_cast<int>(options.descriptors.size());
  options.descriptors.push_back(check_file.get());
  process_.emplace(loop_, options,
                   [this, on_exit = std::move(on_exit)](int wait_status) { on_exit(finish_process(wait_status)); });
}

ProcessExit StrategyProcess::run_to_exit(const ChildOptions& options) {
  Timer limit_check(loop_, [this] { enforce_limits(); });
  limit_check.schedule_periodic(HangDetector::kCheckInterval);
  ProcessExit result;
  start_process(options, [&](const ProcessExit& process_exit) { result = process_exit; });
  while (is_running()) loop_.run_once();
  return result;
}

void StrategyProcess::enforce_limits() {
  if (!process_ || violation_) return;
  const bool is_full_check = ++check_count_ % kChecksPerFullCheck == 0;
  const Duration earlier_cpu_time = process_cpu_time_;
  violation_ = find_stray_write();
  if (!violation_) violation_ = find_violation(is_full_check);
  if (violation_) return kill_process();
  const bool is_busy = process_cpu_time_ - earlier_cpu_time >= HangDetector::kCheckInterval / 10;
  // Lomond's own threads in the process use at most a quarter of the cores.
  if ((is_full_check || is_busy) && limits_.limits_helper_threads)
    limit_helper_weight(get_pid(), std::max<std::size_t>(get_core_count() / 4, 1));
}

std::uint64_t StrategyProcess::take_cpu_milliseconds() {
  const Duration milliseconds = untaken_cpu_time_ / kMillisecond;
  untaken_cpu_time_ %= kMillisecond;
  return milliseconds;
}

std::optional<ProcessExit> StrategyProcess::find_stray_write() const {
  if (is_memory_intact_()) return std::nullopt;
  return ProcessExit{ProcessExit::Kind::kStrayWrite, CallMonitor::kNoCall,
                     "the strategy overwrote memory that it does not own; look for a buffer overrun"};
}

std::optional<ProcessExit> StrategyProcess::find_violation(bool is_full_check) {
  using enum ProcessExit::Kind;
  // A stopped process would delay every other strategy forever.
  const bool may_be_stopped = is_full_check || stop_duration_ > 0 || monitor_.current_call != CallMonitor::kNoCall;
  stop_duration_ = may_be_stopped && process_->is_stopped() ? stop_duration_ + HangDetector::kCheckInterval : 0;
  if (stop_duration_ > limits_.stop_timeout) {
    return ProcessExit{kOutsideKill, monitor_.current_call, "a signal stopped the worker"};
  }
  if (stop_duration_ > 0) return std::nullopt;
  if (hang_detector_.check_for_hang(get_pid())) {
    return ProcessExit{
        kCallTimeout, hang_detector_.get_observed_call(),
        fmt::format("the strategy exceeded cluster.callback_timeout = {}", format_duration(limits_.callback_timeout))};
  }
  // Lomond's code can wait forever on a descriptor that the strategy has closed and reused.
  if (check_for_stall_outside_calls() && has_closed_descriptor(get_pid(), monitor_))
    return ProcessExit{kOwnExit, CallMonitor::kNoCall, "the worker stalled after the strategy closed its descriptors"};

  // The feed's memory can grow or shrink between the reads.
  const std::size_t earlier_feed_size = monitor_.feed_memory_size;
  const ProcessUsage usage = process_->read_usage();
  const std::size_t feed_size = std::max(earlier_feed_size, monitor_.feed_memory_size.load());
  const std::size_t strategy_size = usage.private_memory_size - std::min(usage.private_memory_size, feed_size);
  record_usage(usage);
  // A process may use twice the limit until a check finds it in a call, which gives the halt an event index. So may the
  // next process, which must reach that call again to halt there.
  const CallId call = monitor_.current_call;
  const bool has_allowance = call == CallMonitor::kNoCall || monitor_.fatal_call != CallMonitor::kNoCall;
  if (strategy_size <= (std::size_t{limits_.memory_mib} << 20) * (has_allowance ? 2 : 1)) return std::nullopt;
  return ProcessExit{kMemoryLimit, call,
                     fmt::format("the strategy exceeded cluster.strategy_memory_mib = {}", limits_.memory_mib)};
}

// Returns true once for each callback_timeout without a call.
bool StrategyProcess::check_for_stall_outside_calls() {
  const CallId last_call = monitor_.last_call;
  const bool is_idle =
      std::exchange(observed_last_call_, last_call) == last_call && monitor_.current_call == CallMonitor::kNoCall;
  idle_duration_ =
      is_idle && idle_duration_ <= limits_.callback_timeout ? idle_duration_ + HangDetector::kCheckInterval : 0;
  return idle_duration_ > limits_.callback_timeout;
}

ProcessExit StrategyProcess::finish_process(int wait_status) {
  using enum ProcessExit::Kind;
  record_usage(process_->read_usage());
  process_.reset();
  const int recorded_error = monitor_.has_infrastructure_error.exchange(0);
  std::string reason = "the worker ended with " + describe_wait_status(wait_status);
  ProcessExit::Kind kind = is_termination_request(wait_status) ? kOutsideKill : kOwnExit;
  if (const std::string error = log_.flush_output(recorded_error != 0); !error.empty()) reason += ": " + error;
  // Only Lomond's code runs before the first call, which is the constructor's.
  const bool is_lomond_error = recorded_error != 0 || monitor_.other_call_count == 0;
  if (is_lomond_error && is_error_status(wait_status)) kind = kInfrastructureError;
  const bool is_lomond_crash = monitor_.has_internal_error.exchange(0) != 0 || monitor_.other_call_count == 0;
  if (is_lomond_crash && kind == kOwnExit && WIFSIGNALED(wait_status)) {
    kind = kInternalError;
    reason += " after an internal error of Lomond";
  }
  if (monitor_.has_failed_allocation.exchange(0) != 0 && kind == kOwnExit) reason.insert(0, kFailedAllocationPrefix);
  if (wait_status == 0 && get_call_kind(monitor_.current_call) == CallKind::kDestructor) monitor_.end_call();
  ProcessExit result{kind, monitor_.current_call, reason};
  if (monitor_.has_crashed_in_lomond.exchange(0) != 0 && kind == kOwnExit) {
    result.reason += " in Lomond's code, after a defect there or a stray write or invalid pointer of the strategy";
    result.halt_cause = HaltCause::kWorkerFailure;
  }
  if (!violation_) violation_ = find_stray_write();
  if (violation_) result = *violation_;
  const bool can_clock_be_cause = monitor_.has_read_shifted_clock.exchange(0) != 0 && result.kind != kOutsideKill &&
                                  get_call_kind(result.call) != CallKind::kDestructor;
  if ((monitor_.has_requested_real_clock.exchange(0) != 0 || can_clock_be_cause) && result.kind != kStrayWrite)
    result = {kShiftedClock, result.call, "the strategy needs the real system clock"};
  result.last_call = monitor_.last_call;
  result.failed_check = *failed_check_->get_data<CallMonitor::FailedCheckRecord>();
  result.is_injected = std::exchange(has_injected_kill_, false);
  // The destructor follows the seal, so no verdict reports its failure.
  const bool is_in_destructor = get_call_kind(result.call) == CallKind::kDestructor;
  // Nor does one report a crash that the next process does not repeat.
  const bool is_crash = result.kind == kOwnExit && (WIFSIGNALED(wait_status) || result.call != CallMonitor::kNoCall);
  if (is_in_destructor ? result.kind != kOutsideKill : is_crash && !std::exchange(has_reported_crash_, true)) {
    on_warning_(fmt::format("{}, in {}", result.reason, describe_call(result.call)));
  }
  monitor_.end_call();
  hang_detector_.take_hang();
  violation_.reset();
  monitor_.sentinel_descriptor = -1;
  monitor_.has_lost_descriptor = 0;
  idle_duration_ = 0;
  stop_duration_ = 0;
  process_cpu_time_ = 0;
  return result;
}

void StrategyProcess::record_usage(const ProcessUsage& usage) {
  untaken_cpu_time_ += std::max<Duration>(0, usage.cpu_time - process_cpu_time_);
  process_cpu_time_ = std::max(process_cpu_time_, usage.cpu_time);
  peak_memory_size_ = std::max(peak_memory_size_, usage.memory_size);
}

}  // namespace lomond
