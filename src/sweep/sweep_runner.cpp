#include "sweep/sweep_runner.h"

#include <fcntl.h>

#include <csignal>
#include <ranges>

#include "base/diagnostic.h"
#include "base/text/text.h"
#include "io/process.h"
#include "spec/run_archive.h"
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

// Returns whether a run has started, and leaves a quarter of its cores idle.
bool has_idle_cores(const Path& directory) {
  try {
    const RunProfile profile = read_run_profile(directory);
    if (read_run_status(directory).state != "running" || profile.phases.empty()) return false;
    const double startup_seconds = profile.phases.front().p90_seconds;
    if (startup_seconds < 0 || profile.timeline.size() < 2 || profile.timeline.end()[-2].seconds < startup_seconds)
      return false;
    const UsageShares& usage = profile.timeline.back().usage;
    return usage.waiting + usage.disk >= kMinIdleShare;
  } catch (const InputError&) {
    return false;
  }
}

// The status of an earlier launcher does not count, because this one may yet refuse a replaced tape.
bool has_journalled_feed(const Path& directory, pid_t launcher_pid) {
  try {
    const RunStatus status = read_run_status(directory);
    return status.launcher_pid == launcher_pid &&
           std::ranges::count(status.counters, "tapes_journalled", &CounterValue::name) > 0 &&
           RunArchive(directory).get_record().tape_hash;
  } catch (const InputError&) {
    return false;
  }
}

class SweepRunner {
 public:
  SweepRunner(std::span<const PlannedRun> runs, SweepOptions options)
      : runs_(runs), options_(std::move(options)), reports_(runs.size()) {
    for (std::size_t index = 0; index < runs.size(); ++index) waiting_runs_.insert(index);
  }

  std::vector<RunReport> run_to_end() {
    Timer admission_timer(loop_, [this] {
      start_runs();
      if (options_.divided_cluster && !is_stopping_)
        options_.divided_cluster->update_parts(count_unfinished_waiting_runs());
    });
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

  bool can_add_run() const {
    if (children_.size() >= options_.job_count) return false;
    if (children_.empty() || !options_.needs_idle_cores) return true;
    const auto newest =
        std::ranges::max_element(children_, {}, [](const auto& entry) { return entry.second.start_time; });
    return has_idle_cores(get_directory(newest->first));
  }

  bool has_feed(std::size_t index) const {
    const std::optional<std::size_t> feed_index = runs_[index].feed_run_index;
    if (!feed_index || reports_[*feed_index].end != RunEnd::kNotStarted) return true;
    const auto child = children_.find(*feed_index);
    return child != children_.end() && child->second.has_feed && !repeated_runs_.contains(index);
  }

  void start_runs() {
    for (auto& [index, child] : children_) {
      if (!child.has_feed && !runs_[index].feed_run_index && !waiting_runs_.empty())
        child.has_feed = has_journalled_feed(get_directory(index), child.process->get_pid());
    }
    while (const std::optional<std::size_t> index = find_next_run()) {
      if (!can_add_run()) return;
      waiting_runs_.erase(*index);
      start_run(*index);
    }
  }

  // The runs that read one tape start together, so that they share the page cache.
  std::optional<std::size_t> find_next_run() const {
    auto ready_runs = std::views::filter(waiting_runs_, std::bind_front(&SweepRunner::has_feed, this));
    if (ready_runs.empty()) return std::nullopt;
    return std::ranges::min(ready_runs, {}, [this](std::size_t index) {
      return runs_[index].feed_run_index ? runs_.size() + index : runs_[index].tape_index;
    });
  }

  std::size_t count_unfinished_waiting_runs() const {
    return std::ranges::count_if(waiting_runs_, [this](std::size_t index) { return !runs_[index].is_finished; });
  }

  bool needs_part(std::size_t index) const { return options_.divided_cluster && !runs_[index].is_finished; }

  void start_run(std::size_t index) {
    const PlannedRun& run = runs_[index];
    std::vector<std::string> arguments = options_.run_arguments;
    arguments.insert(arguments.end(), {"--output", get_directory(index), "--seed", std::to_string(run.seed)});
    arguments.insert(arguments.end(), {run.feed_run_index ? "--feed-from" : "--tape",
                                       run.feed_run_index ? get_directory(*run.feed_run_index) : run.tape});
    Child& child = children_[index];
    child.copies_running_feed = run.feed_run_index && children_.contains(*run.feed_run_index);
    std::filesystem::create_directories(get_directory(index).parent_path());
    if (needs_part(index)) {
      std::ranges::copy(options_.divided_cluster->add_run(get_directory(index), 1 + count_unfinished_waiting_runs()),
                        std::back_inserter(arguments));
    } else if (!options_.cluster_file.empty()) {
      arguments.insert(arguments.end(), {"--cluster", options_.cluster_file});
    }
    const FileDescriptor log = open_file(get_log_path(index), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
    child.process.emplace(
        loop_, ChildOptions{.arguments = std::move(arguments), .log_descriptor = log.get(), .is_group_leader = true},
        [this, index](int wait_status) { handle_exit(index, wait_status); });
  }

  void handle_exit(std::size_t index, int wait_status) {
    const bool has_status = WIFEXITED(wait_status) && WEXITSTATUS(wait_status) < std::ssize(kStatusNames);
    const int status = has_status ? WEXITSTATUS(wait_status) : 3;
    const Child& child = children_.at(index);
    if (needs_part(index)) options_.divided_cluster->remove_run(get_directory(index), status < kInvalidInputStatus);
    // A running journal can lose a part of its feed, which its run then computes again.
    if (status >= kInvalidInputStatus && child.copies_running_feed && !is_stopping_ &&
        !has_failed(*runs_[index].feed_run_index)) {
      repeated_runs_.insert(index);
      waiting_runs_.insert(index);
    } else {
      report_end(index, status, has_status ? "" : describe_wait_status(wait_status));
    }
    children_.erase(index);
    start_runs();
  }

  bool has_failed(std::size_t index) const {
    return !reports_[index].message.empty() || reports_[index].end == RunEnd::kRefused;
  }

  void report_end(std::size_t index, int status, const std::string& crash_description) {
    RunReport& report = reports_[index];
    report.end = status == kInvalidInputStatus ? RunEnd::kRefused : RunEnd::kEnded;
    if (status >= kInvalidInputStatus)
      report.message = crash_description.empty() ? read_error_message(get_log_path(index)) : crash_description;
    print_diagnostic("{} with seed {} {}{}{}\n", runs_[index].tape_name, runs_[index].seed, kStatusNames[status],
                     report.message.empty() ? "" : ": ", report.message);
    if (has_failed(index)) skip_dependent_runs(index);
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
    is_stopping_ = true;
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
    bool has_feed = false;  // Other runs can copy it.
    bool copies_running_feed = false;
  };

  const std::span<const PlannedRun> runs_;
  SweepOptions options_;
  const Timestamp start_time_ = get_monotonic_time();
  std::vector<RunReport> reports_;
  std::set<std::size_t> waiting_runs_;
  std::set<std::size_t> repeated_runs_;  // They start again when the run with their feed has ended.
  bool is_stopping_ = false;
  EventLoop loop_;
  FileDescriptor signals_ = watch_signals(loop_, {SIGINT, SIGTERM}, [this] { stop_runs(); });
  std::map<std::size_t, Child> children_;
};

}  // namespace

std::vector<RunReport> run_sweep(std::span<const PlannedRun> runs, SweepOptions options) {
  return SweepRunner(runs, std::move(options)).run_to_end();
}

}  // namespace lomond
