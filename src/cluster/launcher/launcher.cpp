#include "cluster/launcher/launcher.h"

#include <unistd.h>

#include <csignal>

#include "base/diagnostic.h"
#include "base/log.h"
#include "base/planted_bug.h"
#include "cluster/agent/platform.h"
#include "cluster/launcher/fault_schedule.h"
#include "cluster/launcher/preflight/stored_tape_profile.h"
#include "cluster/launcher/progress/profile_recorder.h"
#include "cluster/launcher/progress/run_tracker.h"
#include "cluster/launcher/progress/seal_tracker.h"
#include "cluster/launcher/progress/status_publisher.h"
#include "io/process.h"

namespace lomond {
namespace {

bool have_sessions_ended(const Configuration& configuration) {
  return configuration.phase == RunPhase::kFinished || configuration.phase == RunPhase::kSuspended;
}

// Returns whether two replicas of a group are still copying it, so that no quorum of it can be read.
bool is_rebuild_running(const Configuration& configuration) {
  const std::vector<NodeIndex>& replicas = configuration.unrecovered_replicas;
  return std::ranges::any_of(
      replicas, [&](NodeIndex replica) { return std::ranges::count(replicas, get_peers(replica)[0]) > 0; });
}

// What earlier launches have left.
struct LaunchHistory {
  RunTracker::History tracker;
  ProfileRecorder::History profile;
};

// Follows one launch, whose strategies it counts from 0.
class Launcher {
 public:
  struct Arguments {
    const RunArchive& archive;
    const ClusterLayout& layout;
    std::span<const std::string> abandoned_disks;
    FaultConfig faults;
    RunObserver observer;
    StatusPublisher& publisher;
  };

  Launcher(const Arguments& arguments, LaunchHistory history)
      : archive_(arguments.archive),
        observer_(arguments.observer),
        publisher_(arguments.publisher),
        is_attached_(arguments.layout.running_launch != 0),
        signals_(get_platform().watch_stop_requests(loop_, [this] { is_interrupted_ = true; })),
        deployment_((archive_.get_record().cluster_file.empty() ? deploy_locally : deploy_on_cluster)(
            {loop_, archive_, arguments.layout, arguments.abandoned_disks,
             std::bind_front(&Launcher::handle_progress, this)})),
        tracker_(deployment_->get_launch_plan(), configuration_, std::move(history.tracker)),
        profile_(deployment_->get_launch_plan(), configuration_, tracker_, archive_.get_directory(),
                 std::move(history.profile)),
        faults_(arguments.faults, setup_.topology),
        seals_(setup_.topology) {
    status_.launcher_pid = getpid();
    for (const NodeSpec& node : setup_.topology) status_.nodes.push_back({node.name, node.role});
    if (!is_attached_ || is_bug_planted("repeat_annotations")) return;
    for (const Annotation& annotation : archive_.read_annotations())
      stored_annotations_.emplace(annotation.time, annotation.text);
  }

  // Returns the last configuration, once the launch has ended or was interrupted, and its nodes have stopped.
  const Configuration& run_to_end() {
    Timer status_timer(loop_, [this] { publish_status(); });
    status_timer.schedule_periodic(std::max(setup_.settings.min_status_interval, setup_.get_progress_interval()));
    publish_status();
    poll_until([this] {
      follow_run();
      return configuration_.phase != RunPhase::kRunning || is_interrupted_;
    });
    stop_nodes();
    follow_run();
    return configuration_;
  }

  RunStatus publish_last_status(std::string state) {
    status_.state = std::move(state);
    if (configuration_.phase == RunPhase::kFinished) status_.progress = 1;
    status_.session_timings = tracker_.list_session_timings();
    const std::chrono::nanoseconds unix_time = std::chrono::system_clock::now().time_since_epoch();
    status_.long_stalls = tracker_.list_long_stalls(unix_time.count() - get_monotonic_time());
    RunStatus status = publish_status();
    publisher_.clear_progress_line();
    return status;
  }

  LaunchHistory take_history() {
    ProfileRecorder::History profile = profile_.take_history(get_monotonic_time());
    return {tracker_.take_history(), std::move(profile)};
  }

  void release_run() { deployment_->close_launch(); }
  bool is_interrupted() const { return is_interrupted_; }

 private:
  void poll_until(const std::function<bool()>& is_done) {
    bool has_ended = false;
    Timer poll_timer(loop_, [&] {
      deployment_->advance_launch();
      has_ended = is_done();
    });
    poll_timer.schedule_periodic(setup_.settings.launcher_poll_interval);
    while (!has_ended) get_platform().wait_for_events(loop_);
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
      return (running_machines.empty() && !awaits_last_configuration(elapsed)) || elapsed >= timeout;
    });
  }

  // Without it, readers must ask the voters whether the launch has continued.
  bool awaits_last_configuration(Duration elapsed) const {
    return setup_.streams && configuration_.version != 0 && configuration_.phase == RunPhase::kRunning &&
           elapsed < setup_.timeouts.get_suspicion_timeout();
  }

  std::set<MachineIndex> list_running_machines() const {
    // A launcher that has just attached has not heard from all machines yet.
    const bool is_connecting = (is_attached_ || configuration_.version != 0) &&
                               get_monotonic_time() - start_time_ < setup_.timeouts.get_suspicion_timeout();
    const std::set<MachineIndex> stopped_machines = tracker_.list_stopped_machines();
    std::set<MachineIndex> machines;
    for (MachineIndex machine = 0; machine < setup_.machines.size(); ++machine) {
      const bool is_expected = is_connecting && (configuration_.version == 0 ||
                                                 configuration_.machines[machine].exclusion < Exclusion::kSilent);
      if ((is_expected || deployment_->is_reachable(machine)) && !stopped_machines.contains(machine))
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
          health.assignment == configuration_.nodes[health.index].number &&
          !tracker_.get_node(health.index).health.has_failed())
        log_error("{} has failed, and its group continues with two replicas: {}", setup_.topology[health.index].name,
                  health.failure);
    }
    for (const MachineNote& note : tracker_.add_progress(machine, progress, get_monotonic_time())) {
      std::visit(Overloaded{[&](const Annotation& annotation) { store_annotation(annotation); },
                            [&](const Warning& warning) {
                              publisher_.clear_progress_line();
                              print_diagnostic("warning: {}\n", warning.annotation.text);
                              store_annotation(warning.annotation);
                            },
                            [&](const SessionSeal& seal) {
                              seals_.add_seal(seal);
                              profile_.add_seal(seal.session, get_monotonic_time());
                              sealing_machines_[seal.session.strategy_index] = machine;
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
      publisher_.clear_progress_line();
      log_info("{}", configuration_.incidents[incident_count_].text);
      store_annotation(configuration_.incidents[incident_count_]);
    }
    if (std::exchange(observed_version_, configuration_.version) != configuration_.version)
      observer_.on_configuration(*deployment_);
    announce_sealed_strategies();
    if (configuration_.version == 0 || configuration_.phase != RunPhase::kRunning || is_interrupted_) return;
    announce_readiness();
    inject_due_faults();
  }

  void announce_sealed_strategies() {
    // Any verdict may have read the feed in the rebuilt group, so all are revoked.
    if (std::exchange(rebuild_version_, configuration_.last_rebuild_version) != configuration_.last_rebuild_version) {
      seals_.revoke_seals(configuration_.session_rebuilds);
      if (is_bug_planted("trust_seals_from_before_rebuild")) seals_.accept_revoked_seals();
      observer_.on_seals_revoked();
    }
    if (have_sessions_ended(configuration_)) {
      seals_.accept_revoked_seals();
    } else if (is_rebuild_running(configuration_)) {
      return;
    }
    if (!configuration_.is_tape_journalled) return;
    for (const std::uint32_t index : seals_.take_sealed_strategies())
      observer_.on_strategy_sealed(index, setup_.machines[sealing_machines_.at(index)].name);
  }

  void announce_readiness() {
    if (ready_version_ == configuration_.version || !tracker_.are_nodes_ready()) return;
    const AssignmentNumber previous_version = std::exchange(ready_version_, configuration_.version);
    if (Counter& startup_time = get_counter("startup_ms"); startup_time == 0)
      startup_time = (get_monotonic_time() - start_time_) / kMillisecond;
    const auto has_moved = [&](const NodeAssignment& node) { return node.number > previous_version; };
    if (!observer_.on_ready || std::ranges::none_of(configuration_.nodes, has_moved)) return;
    publish_status();
    observer_.on_ready(*deployment_);
  }

  void inject_due_faults() {
    if (!faults_.has_pending_faults()) return;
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
    get_counter("peak_memory_kib.launcher") = read_peak_memory_size() >> 10;
    CounterTotals totals = tracker_.sum_counters();
    add_counters(totals, read_counters());
    status.counters = list_counters(totals);
    publisher_.publish_status(status, [&] {
      profile_.update_profile(status, publisher_.convert_to_run_progress(tracker_.get_median_progress()), now);
    });
    return status;
  }

  const RunArchive& archive_;
  const RunObserver observer_;
  StatusPublisher& publisher_;
  const bool is_attached_;
  const Timestamp start_time_ = get_monotonic_time();
  EventLoop loop_;
  FileDescriptor signals_;
  const std::unique_ptr<Deployment> deployment_;
  const LaunchSetup& setup_ = deployment_->get_launch_plan().setup;
  const Configuration& configuration_ = deployment_->get_configuration();
  RunTracker tracker_;
  ProfileRecorder profile_;
  FaultSchedule faults_;
  SealTracker seals_;
  std::map<std::uint32_t, MachineIndex> sealing_machines_;  // By strategy.
  // Those that an earlier launcher of the same launch has stored, and that the machines will repeat.
  std::multiset<std::pair<Timestamp, std::string>> stored_annotations_;
  RunStatus status_;  // Of this launch.
  LaunchNumber launch_number_ = 0;
  std::size_t incident_count_ = 0;
  AssignmentNumber rebuild_version_ = 0;
  NodeIndex started_node_count_ = 0;
  AssignmentNumber observed_version_ = 0;
  AssignmentNumber ready_version_ = 0;  // The last configuration whose nodes were all ready.
  bool is_interrupted_ = false;
};

// Runs one launch for each batch of strategies.
class BatchLoop {
 public:
  BatchLoop(const RunArchive& archive, const ClusterLayout& layout, const RunObserver& observer)
      : archive_(archive), layout_(layout), observer_(observer) {}

  RunStatus run_batches(std::span<const std::string> abandoned_disks) {
    const Configuration* last = &run_batch(abandoned_disks, archive_.get_spec().faults);
    while (have_sessions_ended(*last) && !is_last_batch() && !launcher_->is_interrupted()) {
      launcher_->release_run();
      history_ = std::exchange(launcher_, nullptr)->take_history();
      advance_to_next_batch(layout_, archive_.get_spec());
      // A second loss of a disk could precede the recovery from the first.
      last = &run_batch({}, {});
    }
    return end_run(*last);
  }

  void release_run() { launcher_->release_run(); }

 private:
  bool is_last_batch() const {
    return !layout_.batch || layout_.batch->first_index + layout_.batch->size == archive_.get_spec().strategies.size();
  }

  const Configuration& run_batch(std::span<const std::string> abandoned_disks, const FaultConfig& faults) {
    RunObserver observer = observer_;
    if (const std::optional<StrategyBatch> batch = layout_.batch) {
      publisher_.begin_batch(batch->first_index, batch->size, archive_.get_spec().strategies.size());
      observer.on_strategy_sealed = [this, batch](std::size_t index, const std::string& machine_name) {
        observer_.on_strategy_sealed(batch->first_index + index, machine_name);
      };
    }
    launcher_ = std::make_unique<Launcher>(
        Launcher::Arguments{archive_, layout_, abandoned_disks, faults, std::move(observer), publisher_},
        std::move(history_));
    const Configuration& last = launcher_->run_to_end();
    if (last.phase == RunPhase::kSuspended && suspension_.empty()) suspension_ = last.suspensions.front().reason;
    return last;
  }

  RunStatus end_run(const Configuration& last) {
    const bool has_ended = have_sessions_ended(last) && is_last_batch();
    const bool has_finished = has_ended && suspension_.empty();
    if (!has_finished || !observer_.on_finish) release_run();
    RunStatus status = launcher_->publish_last_status(has_finished ? "judging" : "interrupted");
    if (last.phase == RunPhase::kRejected) throw InputError("{}", last.failure);
    if (last.phase == RunPhase::kFailed) throw Error("{}", last.failure);
    if (has_ended && !has_finished) throw SuspensionError("{}; the same command resumes the run", suspension_);
    if (!has_ended && archive_.get_record().kind != RunKind::kServe) throw InterruptionError();
    return status;
  }

  const RunArchive& archive_;
  ClusterLayout layout_;
  const RunObserver observer_;
  StatusPublisher publisher_{archive_.get_directory()};
  LaunchHistory history_;
  std::string suspension_;  // The first.
  std::unique_ptr<Launcher> launcher_;
};

}  // namespace

RunStatus run_cluster(const RunArchive& archive, const ClusterLayout& layout,
                      std::span<const std::string> abandoned_disks, const RunObserver& observer) {
  sigset_t mask;
  pthread_sigmask(SIG_SETMASK, nullptr, &mask);
  if (layout.batch)
    print_diagnostic("Running {} strategies in batches of {}.\n", archive.get_spec().strategies.size(),
                     layout.batch->size);
  if (!layout.tape_profile.empty()) write_tape_profile(archive.get_directory(), layout.tape_profile);
  const auto batches = std::make_shared<BatchLoop>(archive, layout, observer);
  RunStatus status = batches->run_batches(abandoned_disks);
  if (observer.on_finish) observer.on_finish([batches] { batches->release_run(); });
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  return status;
}

}  // namespace lomond
