#include "cluster/control/launcher.h"

#include <unistd.h>

#include <csignal>

#include "base/log.h"
#include "cluster/control/fault_schedule.h"
#include "cluster/control/seal_tracker.h"
#include "cluster/control/session_counters.h"
#include "io/process.h"

namespace lomond {
namespace {

constexpr Duration kLauncherPollInterval = 10 * kMillisecond;
constexpr Duration kStatusInterval = 100 * kMillisecond;
constexpr Duration kLoggedProgressInterval = 10 * kSecond;

class Launcher {
 public:
  Launcher(const RunArchive& archive, const ClusterLayout& layout, std::span<const std::string> abandoned_disks,
           const RunObserver& observer)
      : archive_(archive),
        observer_(observer),
        signals_(watch_signals(loop_, {SIGINT, SIGTERM}, [this] { is_interrupted_ = true; })),
        deployment_(loop_, archive, layout, abandoned_disks,
                    [this](const MachineEvent& event) { handle_event(event); }),
        faults_(archive.get_spec().faults, deployment_.get_topology()),
        statuses_(deployment_.get_topology().size()) {
    status_.launcher_pid = getpid();
    for (const NodeSpec& node : deployment_.get_topology()) {
      unready_nodes_.insert(status_.nodes.size());
      status_.nodes.push_back({node.name, node.role});
    }
  }

  RunStatus run_to_end() {
    Timer poll_timer(loop_, [this] { poll_progress(); });
    Timer status_timer(loop_, [this] { publish_status(); });
    poll_timer.schedule_periodic(kLauncherPollInterval);
    status_timer.schedule_periodic(kStatusInterval);
    publish_status();
    bool has_started = false;
    while (!is_done_ && !is_interrupted_ && !failure_) {
      loop_.run_once();
      deployment_.check_health();
      if (unready_nodes_.empty() && !std::exchange(has_started, true)) {
        get_counter("startup_ms") = (get_monotonic_time() - start_time_) / kMillisecond;
      }
      if (has_started && std::exchange(has_new_address_, false) && observer_.on_ready) {
        publish_status();
        observer_.on_ready(deployment_);
      }
    }
    poll_timer.cancel();
    const bool is_clean_stop = is_done_ || (archive_.get_record().kind == RunKind::kServe && !failure_);
    if (is_clean_stop) deployment_.stop_nodes();
    status_.state = is_done_ ? "judging" : "interrupted";
    publish_status();
    if (is_terminal_) fmt::print(stderr, "\r\33[K");
    if (failure_) std::rethrow_exception(failure_);
    if (!is_clean_stop) throw Error("interrupted; the same command resumes the run");
    return status_;
  }

 private:
  void handle_event(const MachineEvent& event) {
    std::visit(Overloaded{[&](const NodeStarted& started) { handle_start(started); },
                          [&](const NodeReport& report) { handle_report(report); },
                          [&](const NodeExited& exited) { handle_exit(exited); }, [](const auto&) {}},
               event);
  }

  void handle_start(const NodeStarted& event) {
    NodeSummary& node = status_.nodes[event.node_index];
    if (std::exchange(node.pid, event.pid) != 0) {
      ++node.restart_count;
      ++get_counter("node_restarts");
      if (node.state != "failed") archive_.append_annotation({live_.tape_time, node.name + " restarted"});
    }
    const std::string& machine = deployment_.get_machine_name(event.node_index);
    // The run waits for a replica that has moved. One that retries its own disk stays "failed" until it is ready.
    if (node.restart_count > 0 && (node.state != "failed" || node.machine != machine)) node.state = "restarting";
    node.machine = machine;
    stopped_replicas_.erase(event.node_index);
    const Endpoint endpoint = deployment_.get_address(event.node_index)[0];
    has_new_address_ |= std::exchange(node.endpoint, endpoint) != endpoint;
    add_counters(ended_counters_, std::exchange(statuses_[event.node_index].counters, {}));
  }

  void handle_report(const NodeReport& report) {
    for (const Annotation& annotation : report.status.annotations) archive_.append_annotation(annotation);
    for (const auto& [stream, counters] : report.status.session_timings)
      add_counters(session_totals_[stream], counters);
    for (const std::string& warning : report.status.warnings) {
      fmt::print(stderr, "{}warning: {}\n", is_terminal_ ? "\r\33[K" : "", warning);
      archive_.append_annotation({report.status.tape_time, warning});
    }
    for (const SessionAssignment& session : report.status.sealed_sessions) {
      seals_.add_seal(session);
      sealing_machines_[session.strategy_index] = deployment_.get_machine_name(report.node_index);
    }
    NodeStatus& status = statuses_[report.node_index];
    // A restarted host repeats work, but what it has saved stays saved.
    if (report.status.progress >= status.progress && !status.is_done) status = report.status;
    status.counters = report.status.counters;
    if (report.status.is_ready) {
      status_.nodes[report.node_index].state = "running";
      unready_nodes_.erase(report.node_index);
    }
  }

  void handle_exit(const NodeExited& event) {
    NodeSummary& node = status_.nodes[event.node_index];
    const bool had_failed = node.state == "failed";
    node.state = event.is_final || had_failed ? "failed" : "restarting";
    if (!event.is_final || failure_) return;
    if (!had_failed) archive_.append_annotation({live_.tape_time, node.name + " failed"});
    if (event.is_input_error) {
      failure_ = std::make_exception_ptr(InputError("{}", event.reason));
    } else if (node.role == Role::kJournal && count_failed_replicas(node) == 1) {
      if (!had_failed)
        log_error("{} has failed, and its group continues with two replicas: {}", node.name, event.reason);
      unready_nodes_.erase(event.node_index);
      stopped_replicas_[event.node_index] = event.reason;
    } else {
      failure_ = std::make_exception_ptr(Error("{} keeps failing: {}", node.name, event.reason));
    }
  }

  std::ptrdiff_t count_failed_replicas(const NodeSummary& replica) const {
    const auto group = std::span(status_.nodes).subspan((&replica - status_.nodes.data()) / 3 * 3, 3);
    return std::ranges::count(group, "failed", &NodeSummary::state);
  }

  // Returns whether a replica is recovering. That needs both peers, so it fails the run if one of them has failed.
  bool check_replica_recovery() {
    const auto is_recovering = [](const NodeSummary& node) {
      return node.role == Role::kJournal && node.state != "running" && node.state != "failed";
    };
    const auto blocked = std::ranges::find_if(
        status_.nodes, [&](const NodeSummary& node) { return is_recovering(node) && count_failed_replicas(node) > 0; });
    blocked_duration_ = blocked != status_.nodes.end() ? blocked_duration_ + kLauncherPollInterval : 0;
    if (blocked_duration_ > archive_.get_spec().cluster.failure_timeout && !failure_) {
      fail_if_peer_is_stopped(static_cast<NodeIndex>(blocked - status_.nodes.begin()));
    }
    return std::ranges::any_of(status_.nodes, is_recovering);
  }

  void fail_if_peer_is_stopped(NodeIndex replica) {
    for (const NodeIndex peer : get_peers(replica)) {
      if (!stopped_replicas_.contains(peer)) continue;
      failure_ =
          std::make_exception_ptr(Error("{} cannot recover, because {} has failed: {}. Repair it and repeat the "
                                        "command, or repeat the command with --abandon-disk {}",
                                        status_.nodes[replica].name, status_.nodes[peer].name,
                                        stopped_replicas_.at(peer), deployment_.get_disk_name(peer)));
    }
  }

  void poll_progress() {
    const NodeStatus* slowest = nullptr;
    const NodeStatus* slowest_live = nullptr;
    // Until a replica that lost its disk has recovered, the last records can have a single copy.
    is_done_ = !check_replica_recovery();
    for (NodeIndex index = 0; index < statuses_.size(); ++index) {
      const NodeSpec& node = deployment_.get_topology()[index];
      const NodeStatus& status = statuses_[index];
      const bool has_sessions = node.role == Role::kHost || node.holds_window;
      if (has_sessions || node.role == Role::kSequencer) is_done_ = is_done_ && status.is_done;
      if (has_sessions && (slowest == nullptr || status.progress < slowest->progress)) slowest = &status;
      if (node.holds_window && (slowest_live == nullptr || status.progress < slowest_live->progress))
        slowest_live = &status;
    }
    slowest_ = *slowest;
    live_ = *slowest_live;
    announce_sealed_strategies();
    if (!deployment_.is_bound() || is_done_) return;
    for (const InjectFault& fault : faults_.take_due_faults(live_.progress, live_.tape_time, get_monotonic_time())) {
      ++get_counter("faults_injected");
      archive_.append_annotation({live_.tape_time, fmt::format("injected {} of {}", describe_fault(fault.action),
                                                               status_.nodes[fault.node_index].name)});
      deployment_.inject_fault(fault);
    }
  }

  void announce_sealed_strategies() {
    const bool is_feed_sealed = statuses_[get_node_index(archive_.get_spec().cluster, Role::kSequencer, 0)].is_done;
    if (!is_feed_sealed || !observer_.on_strategy_sealed) return;
    for (const std::uint32_t index : seals_.take_sealed_strategies())
      observer_.on_strategy_sealed(index, sealing_machines_.at(index));
  }

  void publish_status() {
    const Timestamp now = get_monotonic_time();
    status_.elapsed_seconds = static_cast<double>(now - start_time_ + 1) / kSecond;
    status_.progress = slowest_.progress;
    status_.tape_time = slowest_.tape_time;
    status_.slowest_strategy = slowest_.slowest_strategy;
    status_.messages_per_second = static_cast<double>(slowest_.message_count) / status_.elapsed_seconds;
    status_.remaining_seconds = status_.progress > 0 ? status_.elapsed_seconds * (1 / status_.progress - 1) : 0;
    CounterTotals totals = ended_counters_;
    add_counters(totals, read_counters());
    for (const NodeStatus& status : statuses_) add_counters(totals, status.counters);
    status_.counters = list_counters(totals);
    if (status_.state != "running") {
      status_.session_timings.clear();
      for (const auto& [stream, counters] : session_totals_)
        status_.session_timings.push_back({stream, list_counters(counters)});
    }
    write_run_status(archive_.get_directory(), status_);

    if (is_terminal_) {
      fmt::print(stderr, "\r{}\33[K", format_progress_line(status_));
    } else if (now - last_logged_time_ >= kLoggedProgressInterval) {
      last_logged_time_ = now;
      fmt::print(stderr, "{}\n", format_progress_line(status_));
    }
  }

  const RunArchive& archive_;
  const RunObserver& observer_;
  const Timestamp start_time_ = get_monotonic_time();
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  EventLoop loop_;
  FileDescriptor signals_;
  Deployment deployment_;
  FaultSchedule faults_;
  SealTracker seals_{deployment_.get_topology()};
  std::map<std::uint32_t, std::string> sealing_machines_;  // By strategy.
  std::vector<NodeStatus> statuses_;
  std::set<NodeIndex> unready_nodes_;
  NodeStatus slowest_;
  NodeStatus live_;
  RunStatus status_;
  std::map<std::string, CounterTotals> session_totals_;  // By stream.
  CounterTotals ended_counters_{{"packets_dropped", 0}, {"gap_requests", 0}, {"node_restarts", 0}};
  Timestamp last_logged_time_ = start_time_;
  std::exception_ptr failure_;
  std::map<NodeIndex, std::string> stopped_replicas_;  // The failed replicas that have no process, with the reasons.
  Duration blocked_duration_ = 0;
  bool has_new_address_ = false;
  bool is_interrupted_ = false;
  bool is_done_ = false;
};

}  // namespace

RunStatus run_cluster(const RunArchive& archive, const ClusterLayout& layout,
                      std::span<const std::string> abandoned_disks, const RunObserver& observer) {
  sigset_t mask;
  pthread_sigmask(SIG_SETMASK, nullptr, &mask);
  RunStatus status = Launcher(archive, layout, abandoned_disks, observer).run_to_end();
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  return status;
}

}  // namespace lomond
