#include "sweep/sweep_runner.h"

#include <fcntl.h>

#include <csignal>

#include "base/diagnostic.h"
#include "base/text/text.h"
#include "io/process.h"
#include "telemetry/run_profile.h"
#include "telemetry/run_status.h"

namespace lomond {
namespace {

constexpr double kMinIdleShare = 0.25;
constexpr Duration kAdmissionInterval = 250 * kMillisecond;
constexpr Duration kProgressInterval = 10 * kSecond;
constexpr int kInvalidInputStatus = 2;
constexpr std::array<std::string_view, 4> kStatusNames{"passed", "failed", "was refused", "is incomplete"};

// Returns the command's error, which is its last output.
std::string read_error_message(const Path& log_path) {
  constexpr std::string_view kPrefix = "\nlomond: ";
  const std::string log = "\n" + read_file(log_path);
  const std::size_t start = log.rfind(kPrefix);
  return start == std::string::npos ? "" : std::string(trim_whitespace(log.substr(start + kPrefix.size())));
}

struct RunLoad {
  bool has_started = false;  // Its machines report its nodes to other runs.
  bool has_idle_cores = false;
};

RunLoad read_run_load(const Path& directory) {
  try {
    const RunProfile profile = read_run_profile(directory);
    if (read_run_status(directory).state != "running" || profile.phases.empty()) return {};
    const double startup_seconds = profile.phases.front().p90_seconds;
    if (startup_seconds < 0) return {};
    if (profile.timeline.size() < 2 || profile.timeline.end()[-2].seconds < startup_seconds) return {true};
    const UsageShares& usage = profile.timeline.back().usage;
    return {true, usage.waiting + usage.disk >= kMinIdleShare};
  } catch (const InputError&) {
    return {};
  }
}

class SweepRunner {
 public:
  SweepRunner(std::span<const PlannedRun> runs, const SweepOptions& options)
      : runs_(runs), options_(options), reports_(runs.size()) {
    for (std::size_t index = 0; index < runs.size(); ++index) waiting_runs_.insert(index);
  }

  std::vector<RunReport> run_to_end() {
    Timer admission_timer(loop_, [this] { start_runs(); });
    admission_timer.schedule_periodic(kAdmissionInterval);
    Timer progress_timer(loop_, [this] { print_progress(); });
    progress_timer.schedule_periodic(kProgressInterval);
    start_runs();
    while (!children_.empty()) loop_.run_once();
    return std::move(reports_);
  }

 private:
  Path get_directory(std::size_t index) const { return options_.directory / runs_[index].get_directory(); }
  Path get_log_path(std::size_t index) const { return get_directory(index).concat(".log"); }

  bool has_unused_machines(const PlannedRun& run) const {
    std::size_t used_count = run.machine_count.value_or(options_.machine_count);
    for (const auto& [index, child] : children_)
      used_count += runs_[index].machine_count.value_or(options_.machine_count);
    return used_count <= options_.machine_count;
  }

  bool can_add_run(const PlannedRun& run) const {
    if (children_.size() >= options_.job_count) return false;
    if (children_.empty() || !(options_.needs_idle_cores || run.machine_count)) return true;
    const auto newest =
        std::ranges::max_element(children_, {}, [](const auto& entry) { return entry.second.start_time; });
    const RunLoad load = read_run_load(get_directory(newest->first));
    // Runs that start together would choose the same machines.
    return load.has_started && (!options_.needs_idle_cores || has_unused_machines(run) || load.has_idle_cores);
  }

  void start_runs() {
    const auto has_feed = [this](std::size_t index) {
      const std::optional<std::size_t> feed_index = runs_[index].feed_run_index;
      return !feed_index || reports_[*feed_index].end != RunEnd::kNotStarted;
    };
    for (auto next = waiting_runs_.begin();
         (next = std::ranges::find_if(waiting_runs_, has_feed)) != waiting_runs_.end() && can_add_run(runs_[*next]);) {
      start_run(waiting_runs_.extract(next).value());
    }
  }

  void start_run(std::size_t index) {
    const PlannedRun& run = runs_[index];
    std::vector<std::string> arguments = options_.run_arguments;
    arguments.insert(arguments.end(), {"--output", get_directory(index), "--seed", std::to_string(run.seed)});
    arguments.insert(arguments.end(), {run.feed_run_index ? "--feed-from" : "--tape",
                                       run.feed_run_index ? get_directory(*run.feed_run_index) : run.tape});
    if (run.machine_count) arguments.insert(arguments.end(), {"--machines", std::to_string(*run.machine_count)});
    std::filesystem::create_directories(get_directory(index).parent_path());
    const FileDescriptor log = open_file(get_log_path(index), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
    children_[index].process.emplace(
        loop_, ChildOptions{.arguments = std::move(arguments), .log_descriptor = log.get(), .is_group_leader = true},
        [this, index](int wait_status) { handle_exit(index, wait_status); });
  }

  void handle_exit(std::size_t index, int wait_status) {
    const bool has_status = WIFEXITED(wait_status) && WEXITSTATUS(wait_status) < std::ssize(kStatusNames);
    const int status = has_status ? WEXITSTATUS(wait_status) : 3;
    RunReport& report = reports_[index];
    report.end = status == kInvalidInputStatus ? RunEnd::kRefused : RunEnd::kEnded;
    if (status >= kInvalidInputStatus)
      report.message = has_status ? read_error_message(get_log_path(index)) : describe_wait_status(wait_status);
    print_diagnostic("{} with seed {} {}{}{}\n", runs_[index].tape_name, runs_[index].seed, kStatusNames[status],
                     report.message.empty() ? "" : ": ", report.message);
    if (!report.message.empty() || report.end == RunEnd::kRefused) skip_dependent_runs(index);
    children_.erase(index);
    start_runs();
  }

  // They would fail in the same way, or lack their feed.
  void skip_dependent_runs(std::size_t feed_index) {
    std::erase_if(waiting_runs_, [&](std::size_t index) {
      if (runs_[index].feed_run_index != feed_index) return false;
      reports_[index].message = fmt::format("it needs the feed of seed {}", runs_[feed_index].seed);
      return true;
    });
  }

  void stop_runs() {
    for (const std::size_t index : std::exchange(waiting_runs_, {}))
      reports_[index].message = "the sweep was interrupted";
    // The group also has the run's nodes, which its launcher must stop.
    for (const auto& [index, child] : children_) kill(child.process->get_pid(), SIGTERM);
  }

  void print_progress() const {
    const std::size_t ended_count = runs_.size() - waiting_runs_.size() - children_.size();
    auto progress = static_cast<double>(ended_count);
    for (const auto& [index, child] : children_) progress += read_run_status(get_directory(index)).progress;
    print_diagnostic("{:5.1f}%  {} of {} runs have ended, and {} are running  {} s elapsed\n",
                     100 * progress / static_cast<double>(runs_.size()), ended_count, runs_.size(), children_.size(),
                     (get_monotonic_time() - start_time_) / kSecond);
  }

  struct Child {
    std::optional<ChildProcess> process;
    Timestamp start_time = get_monotonic_time();
  };

  const std::span<const PlannedRun> runs_;
  const SweepOptions& options_;
  const Timestamp start_time_ = get_monotonic_time();
  std::vector<RunReport> reports_;
  std::set<std::size_t> waiting_runs_;
  EventLoop loop_;
  FileDescriptor signals_ = watch_signals(loop_, {SIGINT, SIGTERM}, [this] { stop_runs(); });
  std::map<std::size_t, Child> children_;
};

}  // namespace

std::vector<RunReport> run_sweep(std::span<const PlannedRun> runs, const SweepOptions& options) {
  return SweepRunner(runs, options).run_to_end();
}

}  // namespace lomond
