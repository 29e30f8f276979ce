#include "cluster/launcher/launcher.h"

#include <unistd.h>

#include <csignal>

#include "base/diagnostic.h"
#include "base/log.h"
#include "cluster/launcher/fault_schedule.h"
#include "cluster/launcher/progress/profile_recorder.h"
#include "cluster/launcher/progress/run_tracker.h"
#include "cluster/launcher/progress/seal_tracker.h"
#include "cluster/supervisor/control_intervals.h"
#include "io/process.h"

namespace lomond {
namespace {

// What the launches of earlier batches have left.
struct LaunchHistory {
  Timestamp start_time = get_monotonic_time();
  std::string suspension;  // The first.
  RunTracker::History tracker;
  ProfileRecorder::History profile;
};

// Runs one batch of strategies.
class Launcher {
 public:
  Launcher(const RunArchive& archive, const ClusterLayout& layout, std::span<const std::string> abandoned_disks,
           const RunObserver& observer, LaunchHistory history)
      : archive_(archive),
        observer_(observer),
        batch_(layout.batch.value_or(StrategyBatch{0, archive.get_spec().strategies.size()})),
        run_start_time_(history.start_time),
        suspension_(std::move(history.suspension)),
        is_attached_(layout.running_launch != 0),
        signals_(watch_signals(loop_, {SIGINT, SIGTERM}, [this] { is_interrupted_ = true; })),
        deployment_((archive.get_record().cluster_file.empty() ? deploy_locally : deploy_on_cluster)(
            {loop_, archive, layout, abandoned_disks, std::bind_front(&Launcher::handle_progress, this)})),
        tracker_(deployment_->get_launch_plan(), configuration_, std::move(history.tracker)),
        profile_(deployment_->get_launch_plan(), configuration_, tracker_, archive.get_directory(),
                 std::move(history.profile)),
        // A second loss of a disk could precede the recovery from the first.
        faults_(batch_.first_index == 0 ? archive.get_spec().faults : FaultConfig(), layout.topology),
        seals_(layout.topology) {
    status_.launcher_pid = getpid();
    for (const NodeSpec& node : layout.topology) status_.nodes.push_back({node.name, node.role});
    if (layout.running_launch == 0) return;
    for (const Annotation& annotation : archive.read_annotations())
      stored_annotations_.emplace(annotation.time, annotation.text);
  }

  // Returns the run's last status, or nullopt if the next batch must follow.
  std::optional<RunStatus> run_to_end() {
    Timer status_timer(loop_, [this] { publish_status(); });
    status_timer.schedule_periodic(std::max(kMinStatusInterval, get_progress_interval(setup_.machines.size())));
    publish_status();
    poll_until([this] {
      follow_run();
      return configuration_.phase != RunPhase::kRunning || is_interrupted_;
    });
    stop_nodes();
    follow_run();
    const RunPhase phase = configuration_.phase;
    if (phase == RunPhase::kSuspended && suspension_.empty()) suspension_ = configuration_.suspensions.front().reason;
    const bool has_batch_ended = have_sessions_ended();
    if (has_batch_ended && !is_last_batch() && !is_interrupted_) return std::nullopt;
    const bool has_run_ended = has_batch_ended && is_last_batch();
    status_.state = has_run_ended && suspension_.empty() ? "judging" : "interrupted";
    if (phase == RunPhase::kFinished) status_.progress = 1;
    status_.session_timings = tracker_.list_session_timings();
    RunStatus status = publish_status();
    if (is_terminal_) print_diagnostic("\r\33[K");
    if (phase == RunPhase::kRejected) throw InputError("{}", configuration_.failure);
    if (phase == RunPhase::kFailed) throw Error("{}", configuration_.failure);
    if (has_run_ended && !suspension_.empty())
      throw SuspensionError("{}; the same command resumes the run", suspension_);
    if (!has_run_ended && archive_.get_record().kind != RunKind::kServe)
      throw Error("interrupted; the same command resumes the run");
    return status;
  }

  LaunchHistory take_history() {
    ProfileRecorder::History profile = profile_.take_history(get_monotonic_time());
    return {run_start_time_, suspension_, tracker_.take_history(), std::move(profile)};
  }

  void release_run() { deployment_->close_launch(); }

 private:
  bool have_sessions_ended() const {
    return configuration_.phase == RunPhase::kFinished || configuration_.phase == RunPhase::kSuspended;
  }

  bool is_last_batch() const { return batch_.first_index + batch_.size == archive_.get_spec().strategies.size(); }

  double convert_to_run_progress(double batch_progress) const {
    if (batch_.first_index == 0 && is_last_batch()) return batch_progress;
    return (static_cast<double>(batch_.first_index) + batch_progress * static_cast<double>(batch_.size)) /
           static_cast<double>(archive_.get_spec().strategies.size());
  }

  void poll_until(const std::function<bool()>& is_done) {
    bool has_ended = false;
    Timer poll_timer(loop_, [&] {
      deployment_->advance_launch();
      has_ended = is_done();
    });
    poll_timer.schedule_periodic(kLauncherPollInterval);
    while (!has_ended) loop_.run_once();
  }

  // The controller passes the request on to machines that the launcher cannot reach.
  void stop_nodes() {
    std::set<MachineIndex> requested_machines;
    const Timestamp start_time = get_monotonic_time();
    Duration timeout = setup_.timeouts.get_long_timeout();
    deployment_->stop_launching();
    poll_until([&] {
      const std::set<MachineIndex> running_machines = list_running_machines();
      for (const MachineIndex machine : running_machines) {
        if (deployment_->is_reachable(machine) && requested_machines.insert(machine).second)
          deployment_->send_command(machine, StopLaunch{deployment_->get_launch_plan().number});
      }
      const Duration elapsed = get_monotonic_time() - start_time;
      if (!has_journal_quorum(running_machines))
        timeout = std::min(timeout, 2 * elapsed + setup_.timeouts.get_silence_timeout());
      return running_machines.empty() || elapsed >= timeout;
    });
    if (configuration_.phase != RunPhase::kFinished || !observer_.on_finish || !is_last_batch() || !suspension_.empty())
      release_run();
  }

  std::set<MachineIndex> list_running_machines() const {
    // A launcher that has just attached has not heard from all machines yet.
    const bool is_connecting = (is_attached_ || configuration_.version != 0) &&
                               get_monotonic_time() - start_time_ < setup_.timeouts.get_suspicion_timeout();
    std::set<MachineIndex> machines;
    for (MachineIndex machine = 0; machine < setup_.machines.size(); ++machine) {
      const bool is_expected = is_connecting && (configuration_.version == 0 ||
                                                 configuration_.machines[machine].exclusion < Exclusion::kSilent);
      if ((is_expected || deployment_->is_reachable(machine)) && !tracker_.has_machine_stopped(machine))
        machines.insert(machine);
    }
    return machines;
  }

  // Returns whether `machines` have two replicas of some group. Otherwise, readers can do without them.
  bool has_journal_quorum(const std::set<MachineIndex>& machines) const {
    for (NodeIndex replica = 0; replica < std::min(count_replicas(setup_), configuration_.nodes.size()); ++replica) {
      if (machines.contains(configuration_.nodes[replica].machine) &&
          machines.contains(configuration_.nodes[get_peers(replica)[0]].machine))
        return true;
    }
    return false;
  }

  void handle_progress(MachineIndex machine, const MachineProgress& progress) {
    for (const NodeProgress& node : progress.nodes) {
      const NodeHealth& health = node.health;
      if (health.has_failed() && health.index < std::min(count_replicas(setup_), configuration_.nodes.size()) &&
          !tracker_.get_node(health.index).health.has_failed())
        log_error("{} has failed, and its group continues with two replicas: {}", setup_.topology[health.index].name,
                  health.failure);
    }
    for (const MachineNote& note : tracker_.add_progress(machine, progress, get_monotonic_time())) {
      std::visit(Overloaded{[&](const Annotation& annotation) { store_annotation(annotation); },
                            [&](const Warning& warning) {
                              print_diagnostic("{}warning: {}\n", is_terminal_ ? "\r\33[K" : "",
                                               warning.annotation.text);
                              store_annotation(warning.annotation);
                            },
                            [&](const SessionAssignment& session) {
                              seals_.add_seal(session);
                              profile_.add_seal(session, get_monotonic_time());
                              sealing_machines_[session.strategy_index] = setup_.machines[machine].name;
                            }},
                 note);
    }
  }

  void store_annotation(const Annotation& annotation) {
    if (!stored_annotations_.extract({annotation.time, annotation.text})) archive_.append_annotation(annotation);
  }

  void follow_run() {
    const LaunchNumber launch_number = get_launch_number(configuration_.version);
    if (std::exchange(launch_number_, launch_number) != launch_number) incident_count_ = 0;
    for (; incident_count_ < configuration_.incidents.size(); ++incident_count_) {
      if (is_terminal_) print_diagnostic("\r\33[K");
      log_info("{}", configuration_.incidents[incident_count_].text);
      store_annotation(configuration_.incidents[incident_count_]);
    }
    if (std::exchange(observed_version_, configuration_.version) != configuration_.version &&
        observer_.on_configuration)
      observer_.on_configuration(*deployment_);
    if (observer_.on_strategy_sealed) announce_sealed_strategies();
    if (configuration_.version == 0 || configuration_.phase != RunPhase::kRunning || is_interrupted_) return;
    announce_readiness();
    inject_due_faults();
  }

  // A seal does not tell whether it precedes a rebuild, so after one, only the end of all sessions proves it.
  void announce_sealed_strategies() {
    if (!configuration_.rebuilt_groups.empty() && !std::exchange(has_rebuilt_group_, true)) {
      seals_.restore_taken_strategies();
      if (observer_.on_rebuild) observer_.on_rebuild();
    }
    if (!configuration_.is_tape_journalled || (has_rebuilt_group_ && !have_sessions_ended())) return;
    for (const std::uint32_t index : seals_.take_sealed_strategies())
      observer_.on_strategy_sealed(batch_.first_index + index, sealing_machines_.at(index));
  }

  void announce_readiness() {
    if (ready_version_ == configuration_.version || !tracker_.are_nodes_ready()) return;
    const AssignmentNumber previous_version = std::exchange(ready_version_, configuration_.version);
    if (previous_version == 0 && batch_.first_index == 0)
      get_counter("startup_ms") = (get_monotonic_time() - start_time_) / kMillisecond;
    const auto has_moved = [&](const NodeAssignment& node) { return node.number > previous_version; };
    if (!observer_.on_ready || std::ranges::none_of(configuration_.nodes, has_moved)) return;
    publish_status();
    observer_.on_ready(*deployment_);
  }

  void inject_due_faults() {
    for (; started_node_count_ < setup_.topology.size(); ++started_node_count_) {
      const MachineIndex machine = configuration_.nodes[started_node_count_].machine;
      if (machine != kNoMachine && deployment_->is_reachable(machine) &&
          tracker_.get_node(started_node_count_).pid == 0)
        return;
    }
    const NodeProgress& live = tracker_.find_slowest_live_node();
    for (const InjectFault& fault : faults_.take_due_faults(live.progress, live.tape_time, get_monotonic_time())) {
      const MachineIndex machine = configuration_.nodes[fault.node_index].machine;
      if (machine == kNoMachine) continue;
      ++get_counter("faults_injected");
      archive_.append_annotation({live.tape_time, fmt::format("injected {} of {}", describe_fault(fault.action),
                                                              setup_.topology[fault.node_index].name)});
      deployment_->send_command(machine, fault);
    }
  }

  // Returns the status of the whole run.
  RunStatus publish_status() {
    const Timestamp now = get_monotonic_time();
    status_.elapsed_seconds = static_cast<double>(now - start_time_ + 1) / kSecond;
    tracker_.update_status(status_);
    RunStatus status = status_;
    status.elapsed_seconds = static_cast<double>(now - run_start_time_ + 1) / kSecond;
    status.progress = convert_to_run_progress(status_.progress);
    status.remaining_seconds = status.progress > 0 ? status.elapsed_seconds * (1 / status.progress - 1) : 0;
    CounterTotals totals = tracker_.sum_counters();
    add_counters(totals, read_counters());
    status.counters = list_counters(totals);
    try {
      write_run_status(archive_.get_directory(), status);
      profile_.update_profile(status, convert_to_run_progress(tracker_.get_median_progress()), now);
    } catch (const std::exception& error) {
      if (!std::exchange(has_status_error_, true)) log_error("`lomond status` may be out of date: {}", error.what());
    }

    // Unlike fmt::print, std::fputs does not throw if the log's disk is full.
    if (is_terminal_) {
      std::fputs(fmt::format("\r{}\33[K", format_progress_line(status)).c_str(), stderr);
    } else if (now - last_logged_time_ >= kLoggedProgressInterval) {
      last_logged_time_ = now;
      std::fputs((format_progress_line(status) + '\n').c_str(), stderr);
    }
    return status;
  }

  const RunArchive& archive_;
  const RunObserver& observer_;
  const StrategyBatch batch_;
  const Timestamp run_start_time_;
  std::string suspension_;
  const bool is_attached_;
  const Timestamp start_time_ = get_monotonic_time();
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  EventLoop loop_;
  FileDescriptor signals_;
  const std::unique_ptr<Deployment> deployment_;
  const LaunchSetup& setup_ = deployment_->get_launch_plan().setup;
  const Configuration& configuration_ = deployment_->get_configuration();
  RunTracker tracker_;
  ProfileRecorder profile_;
  FaultSchedule faults_;
  SealTracker seals_;
  std::map<std::uint32_t, std::string> sealing_machines_;  // By strategy.
  // Those that an earlier launcher of the same launch has stored, and that the machines will repeat.
  std::multiset<std::pair<Timestamp, std::string>> stored_annotations_;
  RunStatus status_;  // Of this batch.
  LaunchNumber launch_number_ = 0;
  std::size_t incident_count_ = 0;
  NodeIndex started_node_count_ = 0;
  AssignmentNumber observed_version_ = 0;
  AssignmentNumber ready_version_ = 0;  // The last configuration whose nodes were all ready.
  Timestamp last_logged_time_ = start_time_ - (start_time_ - run_start_time_) % kLoggedProgressInterval;
  bool has_rebuilt_group_ = false;
  bool has_status_error_ = false;
  bool is_interrupted_ = false;
};

}  // namespace

RunStatus run_cluster(const RunArchive& archive, const ClusterLayout& layout,
                      std::span<const std::string> abandoned_disks, const RunObserver& observer) {
  sigset_t mask;
  pthread_sigmask(SIG_SETMASK, nullptr, &mask);
  if (layout.batch)
    print_diagnostic("Running {} strategies in batches of {}.\n", archive.get_spec().strategies.size(),
                     layout.batch->size);
  auto launcher = std::make_shared<Launcher>(archive, layout, abandoned_disks, observer, LaunchHistory());
  std::optional<RunStatus> status = launcher->run_to_end();
  ClusterLayout batch_layout = layout;
  for (; !status; status = launcher->run_to_end()) {
    LaunchHistory history = std::exchange(launcher, nullptr)->take_history();
    advance_to_next_batch(batch_layout, archive.get_spec());
    launcher =
        std::make_shared<Launcher>(archive, batch_layout, std::span<const std::string>(), observer, std::move(history));
  }
  if (observer.on_finish) observer.on_finish([launcher] { launcher->release_run(); });
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  return *status;
}

}  // namespace lomond
