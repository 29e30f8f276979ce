// Starts a launch in three steps: ask each machine what it has of the run, let it join, and send the configuration.
#include <deque>

#include "base/log.h"
#include "base/planted_bug.h"
#include "cluster/agent/platform.h"
#include "cluster/agent/remote_machine.h"
#include "cluster/controller/first_configuration.h"
#include "cluster/launcher/abandonment.h"
#include "cluster/launcher/cluster_file_watcher.h"
#include "cluster/launcher/deployment.h"
#include "cluster/supervisor/control_intervals.h"
#include "io/process.h"

namespace lomond {
namespace {

// Of launches whose controller never commits a configuration.
constexpr int kMaxFailedLaunchCount = 2;

class ClusterDeployment final : public Deployment {
 public:
  explicit ClusterDeployment(Arguments arguments)
      : Deployment(std::move(arguments)),
        watch_request_(make_watch_request()),
        tape_hash_timer_(arguments_.loop, [this] { share_tape_hash(); }),
        cluster_file_timer_(arguments_.loop, [this] { apply_cluster_file_edit(); }) {
    raise_descriptor_limit();
    for (const MachineSpec& machine : plan_.setup.machines)
      plan_.agents.push_back(find_agent(machine).value_or(Endpoint{}));
    connect_new_machines();
    cluster_file_timer_.schedule_periodic(plan_.setup.settings.cluster_file_poll_interval);
    plan_.launcher_id = get_platform().draw_random_bits();
    plan_.launcher_directory = identify_output_directory();
    plan_.number = arguments_.layout.running_launch;
    if (plan_.number != 0) step_ = Step::kRunning;
    if (!get_plan().record.tape_hash) tape_hash_timer_.schedule_periodic(kTapeHashPollInterval);
  }

  void advance_launch() override {
    if (is_superseded_) throw Error("{}", kOtherLauncherRefusal);
    if (step_ == Step::kQuery && is_query_complete()) send_join_requests();
    if (step_ == Step::kJoin && have_machines_joined()) start_launch();
    if (step_ != Step::kRunning) return;
    cluster_.set_overload_factor(get_timeouts().overload_factor);
    fetch_unknown_controller();
    check_controller();
  }

  void send_command(MachineIndex machine, const LaunchCommand& command) override { send_request(machine, command); }

  bool is_reachable(MachineIndex machine) const override {
    return machines_[machine].incarnation != 0 && is_answering(machine);
  }

  void stop_launching() override { step_ = Step::kStopping; }

  void close_launch() override {
    step_ = Step::kStopping;  // The due timers may call advance_launch.
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine)
      send_request(machine, CloseLaunch{plan_.number});
    arguments_.loop.run_due_timers();
  }

 private:
  enum class Step : std::uint8_t { kQuery, kJoin, kRunning, kStopping };

  struct MachineState {
    std::optional<RemoteMachine> connection;
    std::string refusal;
    MachineIncarnation incarnation = 0;  // In this launch.
    MachineIndex controller = 0;         // As it has last reported.
  };

  DirectoryId identify_output_directory() const {
    return identify_directory(std::filesystem::canonical(arguments_.archive.get_directory()));
  }

  CompressedRequest make_watch_request() const {
    WatchRun request{{get_plan().record.run_id, plan_.setup.machines, count_replicas(plan_.setup)}};
    if (arguments_.layout.running_launch != 0) request.attached_directory = identify_output_directory();
    return compress_request(request);
  }

  const ControlTimeouts& get_timeouts() const { return plan_.setup.timeouts; }
  Duration get_step_duration() const { return get_monotonic_time() - step_time_; }
  void send_request(MachineIndex machine, const AgentRequest& request) {
    if (machines_[machine].connection) machines_[machine].connection->send_request(request);
  }

  bool is_answering(MachineIndex machine) const {
    const std::optional<RemoteMachine>& connection = machines_[machine].connection;
    return connection && connection->get_silence().value_or(kNever) < get_timeouts().get_silence_timeout();
  }

  void start_step(Step step) {
    step_ = step;
    step_time_ = get_monotonic_time();
  }

  void connect_new_machines() {
    if (machines_.size() >= plan_.setup.machines.size()) return;
    watch_request_ = make_watch_request();
    query_.answers.resize(plan_.setup.machines.size());
    while (machines_.size() < plan_.setup.machines.size()) connect_machine(machines_.size());
  }

  // Any voter passes the request on to the controller.
  void apply_cluster_file_edit() {
    if (step_ != Step::kRunning || get_configuration().version == 0) return;
    const std::optional<MembershipChange> change = cluster_file_watcher_.poll_change(plan_, get_configuration());
    if (!change) return;
    for (const MachineIndex voter : get_configuration().voters) send_command(voter, *change);
  }

  void connect_machine(MachineIndex machine) {
    MachineState& state = machines_.emplace_back();
    if (plan_.agents[machine].port == 0) return;
    RemoteMachine::Handlers handlers{
        .on_connect = [this, machine] { handle_connection(machine); },
        .on_refusal =
            [this, &state](const std::string& reason) {
              state.refusal = reason;
              is_superseded_ |= reason == kOtherLauncherRefusal;
            },
        .on_loss = [] {},
        .on_reply = [this, machine](const AgentReply& reply) { handle_reply(machine, reply); }};
    state.connection.emplace(cluster_, machine, plan_.agents[machine], watch_request_, std::move(handlers));
  }

  // The machine may have restarted, or the previous connection may have lost the join request.
  void handle_connection(MachineIndex machine) {
    machines_[machine].incarnation = 0;
    if (step_ != Step::kJoin) return;
    send_join_request(machine);
    send_request(machine, watch_request_);
  }

  void handle_reply(MachineIndex machine, const AgentReply& reply) {
    if (const auto* stored = std::get_if<StoredLaunch>(&reply)) {
      query_.answers[machine] = *stored;
      reply_time_ = get_monotonic_time();
    }
    if (const auto* state = std::get_if<LaunchState>(&reply); state != nullptr && state->plan.number == plan_.number) {
      adopt_configuration(state->configuration);
      connect_new_machines();
    }
    const auto* progress = std::get_if<MachineProgress>(&reply);
    if (progress == nullptr || plan_.number == 0) return;
    is_superseded_ |= progress->launch > plan_.number;
    if (progress->launch != plan_.number) return;
    machines_[machine].incarnation = progress->incarnation;
    if (progress->controller_silence < get_timeouts().get_suspicion_timeout()) controller_silence_ = 0;
    handle_progress(machine, *progress);
    connect_new_machines();
    machines_[machine].controller = progress->controller;
  }

  // Only voters send configurations, and all of them may have been added while this launcher was cut off.
  void fetch_unknown_controller() {
    if (get_monotonic_time() < next_fetch_time_ || is_bug_planted("ignore_unknown_controller")) return;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      if (machines_[machine].controller < machines_.size() || !is_reachable(machine)) continue;
      next_fetch_time_ = get_monotonic_time() + get_timeouts().get_suspicion_timeout();
      return send_request(machine, FetchLaunch{get_plan().record.run_id});
    }
  }

  bool has_refused(MachineIndex machine) const { return !machines_[machine].refusal.empty(); }

  bool has_joined(MachineIndex machine) const {
    const std::optional<StoredLaunch>& answer = query_.answers[machine];
    return machines_[machine].incarnation != 0 && answer && answer->last_number == plan_.number;
  }

  std::set<NodeIndex> list_abandoned_replicas() const {
    return find_abandoned_replicas(plan_.setup, query_.find_latest_launch().placement, arguments_.abandoned_disks);
  }

  std::set<MachineIndex> list_abandoned_machines() const {
    std::set<MachineIndex> machines;
    for (MachineIndex machine = 0; machine < plan_.setup.machines.size(); ++machine) {
      if (std::ranges::count(arguments_.abandoned_disks, plan_.setup.machines[machine].name) > 0)
        machines.insert(machine);
    }
    return machines;
  }

  // A group cannot start without the machine of any of its replicas, so these machines get the long timeout.
  bool is_required(MachineIndex machine, const std::optional<StoredPlacement>& placement) const {
    return placement && std::ranges::count(placement->machines, machine) > 0 &&
           std::ranges::count(arguments_.abandoned_disks, plan_.setup.machines[machine].name) == 0;
  }

  // Whether the launch can do without any missing machines, because their records follow from the tape.
  bool can_recompute() const { return plan_.setup.can_recompute() && query_.can_abandon_missing_disks(is_relaunch_); }

  // A new run has nothing on any machine, so a few late ones need not delay it. Large inputs slow all of them.
  bool has_waited_for(const std::set<MachineIndex>& late_machines) const {
    if (is_relaunch_ || arguments_.archive.is_resumed() ||
        get_step_duration() < 2 * std::max<Duration>(reply_time_ - step_time_, 0) + kLateMachineTimeout)
      return false;
    const std::set<MachineIndex> planned(plan_.planned_machines.begin(), plan_.planned_machines.end());
    const std::size_t late_count =
        std::ranges::count_if(late_machines, [&](MachineIndex machine) { return planned.contains(machine); });
    return late_count <= planned.size() / kMachinesPerAbsentMachine &&
           can_start_without(plan_.setup.machines, late_machines);
  }

  std::set<MachineIndex> list_unanswered_machines() const {
    std::set<MachineIndex> machines;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      if (!query_.answers[machine] && !has_refused(machine)) machines.insert(machine);
    }
    return machines;
  }

  // The layout has waited for the machines already. Only a machine with a replica is worth a second wait.
  bool is_query_complete() {
    // A copy has all that its original had at an orderly stop. Another output directory could have resumed the run on
    // the originals since, which only a recomputation may ignore.
    if (plan_.setup.can_recompute()) adopted_replicas_.merge(query_.adopt_copies(replica_machine_names_));
    const std::optional<StoredPlacement>& placement = query_.find_latest_launch().placement;
    const std::set<MachineIndex> late_machines = list_unanswered_machines();
    if (has_waited_for(late_machines)) return true;
    for (const MachineIndex machine : late_machines) {
      const MachineSpec& spec = plan_.setup.machines[machine];
      // It has been silent for longer than a controller would have waited.
      if (is_relaunch_ && !is_answering(machine) && can_recompute() && query_.has_survivors_with_files()) continue;
      if (get_step_duration() < (spec.is_absent ? 0 : get_timeouts().get_silence_timeout())) return false;
      const Duration timeout = can_recompute() ? get_timeouts().get_loss_timeout() : get_timeouts().get_long_timeout();
      if (!is_required(machine, placement) || get_step_duration() >= timeout) continue;
      if (!std::exchange(has_announced_wait_, true))
        log_info("waiting up to {} s for {}, which has a replica", timeout / kSecond, spec.name);
      return false;
    }
    return true;
  }

  void send_join_requests() {
    const auto has_closed_launch = [this](const auto& answer) {
      return answer && answer->last_closed_number >= plan_.number;
    };
    if (plan_.number != 0 && std::ranges::any_of(query_.answers, has_closed_launch))
      throw Error("another command has ended or resumed the run");
    const StoredLaunch& latest = query_.find_latest_launch();
    const bool has_missed_rebuild = latest.last_rebuild_version != get_configuration().last_rebuild_version;
    request_ = {.launch = query_.choose_launch_number(plan_.number, can_recompute()),
                .planned_machines = plan_.planned_machines,
                .stored = latest.placement,
                .abandoned_replicas = list_abandoned_replicas(),
                .is_tape_journalled = get_configuration().is_tape_journalled && !has_missed_rebuild,
                .last_rebuild_version = latest.last_rebuild_version,
                .adopted_replicas = adopted_replicas_,
                .missing_voters = query_.list_missing_voters(list_abandoned_machines())};
    // A join request ends the launch that may be running, so these checks precede it.
    require_voters();
    if (!can_recompute()) abandon_redundant_disks();
    require_replicas();
    if (request_.stored)
      request_.damaged_replicas =
          check_remaining_disks(arguments_.archive, plan_.setup, *request_.stored, request_.abandoned_replicas,
                                arguments_.layout.check_replica_files);
    plan_.number = request_.launch;
    join_request_ = compress_request(make_join_request(plan_, 0, arguments_.archive.get_directory()));
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      machines_[machine].incarnation = 0;
      if (query_.answers[machine]) send_join_request(machine);
    }
    // An earlier launch can move replicas until their peers' machines have left it, so the query is repeated.
    for (const MachineIndex machine : joining_machines_) send_request(machine, watch_request_);
    start_step(Step::kJoin);
  }

  // An abandoned disk may be the survivor of a rebuild, and the only one of its group whose machine knows of that.
  void require_voters() {
    if (plan_.setup.can_recompute() || request_.abandoned_replicas.empty() || request_.missing_voters.empty()) return;
    fail_launch(
        fmt::format("abandoning a disk could lose commits, because {}. Start them, or name them with "
                    "--abandon-disk too",
                    explain_missing_voters(plan_.setup.machines, request_.missing_voters)));
  }

  void abandon_redundant_disks() {
    const std::vector<NodeIndex> missing_replicas = query_.list_missing_replicas(request_.abandoned_replicas);
    const auto is_absent = [&](NodeIndex peer) {
      return request_.abandoned_replicas.contains(peer) || std::ranges::count(missing_replicas, peer) > 0;
    };
    const auto is_redundant = [&](NodeIndex replica) {
      return !has_refused(request_.stored->machines[replica]) && std::ranges::none_of(get_peers(replica), is_absent) &&
             are_peers_complete(arguments_.archive, plan_.setup, *request_.stored, replica,
                                arguments_.layout.check_replica_files);
    };
    if (std::ranges::all_of(missing_replicas, is_redundant))
      request_.abandoned_replicas.insert(missing_replicas.begin(), missing_replicas.end());
  }

  void send_join_request(MachineIndex machine) {
    std::get<CompressedRequest>(join_request_).receiver = machine;
    joining_machines_.insert(machine);
    send_request(machine, join_request_);
  }

  // Large inputs take long on all machines, and a stalled disk on one. A machine that joins late is like a spare.
  bool have_machines_joined() {
    const std::size_t joined_count = std::erase_if(
        joining_machines_, [this](MachineIndex machine) { return has_joined(machine) || has_refused(machine); });
    if (joined_count > 0) join_timeout_ = 2 * get_step_duration() + get_timeouts().failure;
    const bool lacks_replica = std::ranges::any_of(
        joining_machines_, [this](MachineIndex machine) { return is_required(machine, request_.stored); });
    return joining_machines_.empty() || has_waited_for(joining_machines_) ||
           get_step_duration() >= std::max(join_timeout_, lacks_replica ? get_timeouts().get_long_timeout() : 0);
  }

  // Returns the last one, or an empty string.
  std::string log_refusals() const {
    std::string refusal;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      if (!has_refused(machine)) continue;
      refusal =
          fmt::format("machine {} refused the run: {}", plan_.setup.machines[machine].name, machines_[machine].refusal);
      log_error("{}", refusal);
    }
    return refusal;
  }

  [[noreturn]] void fail_launch(const std::string& reason) {
    if (step_ == Step::kJoin) close_launch();
    const std::string refusal = log_refusals();
    if (refusal.ends_with(kDifferentBuildRefusal)) throw InputError("{}", refusal);
    throw Error("{}{}", refusal.empty() ? "" : refusal + ", and ", reason);
  }

  // Without them, a later placement could exist, which this launch would hide by storing its own under a higher
  // version.
  void require_replicas() {
    if (can_recompute()) {
      for (const NodeIndex replica : query_.list_missing_replicas(request_.abandoned_replicas))
        request_.abandoned_replicas.insert(replica);
      return;
    }
    if (const std::optional<NodeIndex> replica = query_.find_deleted_quorum()) {
      const auto get_machine_name = [this](NodeIndex index) {
        return plan_.setup.machines[request_.stored->machines[index]].name;
      };
      fail_launch(
          fmt::format("resuming could lose commits, because {} and {} no longer have the run's files. Restore their "
                      "data directories, or choose another --output",
                      get_machine_name(*replica), get_machine_name(get_peers(*replica)[0])));
    }
    const std::vector<NodeIndex> missing_replicas = query_.list_missing_replicas(request_.abandoned_replicas);
    if (!missing_replicas.empty()) fail_launch(explain_missing_replicas(plan_.setup, request_, missing_replicas));
  }

  void start_launch() {
    join_request_ = {};
    query_.own = query_.find_latest_launch();
    if (encode_value(query_.own.placement) != encode_value(request_.stored) ||
        query_.own.last_rebuild_version != request_.last_rebuild_version)
      return repeat_query();
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      request_.incarnations.push_back(machines_[machine].incarnation);
      if (!has_joined(machine)) query_.answers[machine].reset();
      if (!query_.answers[machine] || query_.answers[machine]->is_number_stored) continue;
      // Later launches learn this one's number from the machines of its replicas.
      request_.unwritable_machines.insert(machine);
      query_.answers[machine].reset();
    }
    require_replicas();
    Configuration first;
    try {
      first = plan_first_configuration(plan_.setup, request_);
    } catch (const InputError&) {
      close_launch();
      throw;
    } catch (const Error& error) {
      fail_launch(error.what());
    }
    log_refusals();
    arguments_.abandoned_disks = {};
    adopt_configuration(first);
    const AgentRequest request = compress_request(LaunchCommand(first));
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      if (machines_[machine].incarnation != 0) send_request(machine, request);
    }
    controller_silence_ = 0;
    start_step(Step::kRunning);
  }

  // Without a majority of its voters, a launch has no controller for good. A new one chooses other voters.
  void check_controller() {
    const Timestamp now = get_monotonic_time();
    controller_silence_ += std::min(now - std::exchange(check_time_, now), kControlTickInterval);
    // Without the voters, nobody moves the sessions of lost machines. A restart changes no result in virtual time.
    const bool is_urgent = plan_.setup.can_recompute() &&
                           !get_configuration().is_quorum(std::bind_front(&ClusterDeployment::is_answering, this));
    const Duration timeout = is_urgent ? get_timeouts().get_silence_timeout()
                                       : std::max(get_timeouts().failure, 2 * get_timeouts().get_silence_timeout());
    if (get_configuration().phase != RunPhase::kRunning || controller_silence_ < timeout) return;
    // With fewer, it may be the launcher that is cut off.
    std::size_t answering_count = 0;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine)
      answering_count += is_answering(machine) ? 1 : 0;
    const std::vector<MachineEntry>& entries = get_configuration().machines;
    std::size_t present_count = 0;
    for (MachineIndex machine = 0; machine < plan_.setup.machines.size(); ++machine) {
      const bool has_left = machine < entries.size() && entries[machine].may_exit;
      present_count += has_left || plan_.setup.machines[machine].is_absent ? 0 : 1;
    }
    if (2 * answering_count <= present_count) step_time_ = now;
    if (get_step_duration() >= get_timeouts().get_silence_timeout()) return launch_again();
    if (controller_silence_ < get_timeouts().get_long_timeout()) return;
    throw Error(
        "only {} of {} machines answer, and none of them has a controller; the same command attaches to the run or "
        "resumes it",
        answering_count, machines_.size());
  }

  void launch_again() {
    if (get_configuration().version == get_first_assignment(plan_.number) &&
        ++failed_launch_count_ == kMaxFailedLaunchCount) {
      close_launch();
      throw Error(
          "the machines cannot elect a controller; check that each reaches the port of the others' `lomond node`");
    }
    log_error("the machines cannot elect a controller, so the run starts again from its journal");
    is_relaunch_ = true;
    repeat_query();
  }

  void repeat_query() {
    query_ = make_query();
    replica_machine_names_ = read_replica_machine_names(arguments_.archive.get_directory());
    adopted_replicas_.clear();
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      machines_[machine].refusal.clear();
      machines_[machine].controller = 0;
      send_request(machine, watch_request_);
    }
    joining_machines_.clear();
    start_step(Step::kQuery);
  }

  PlacementQuery make_query() const {
    return {read_launch_files(arguments_.archive.get_directory(), plan_.setup.machines, count_replicas(plan_.setup)),
            std::vector<std::optional<StoredLaunch>>(plan_.setup.machines.size())};
  }

  // A launcher that attaches on another machine compares its tape with this hash.
  void share_tape_hash() {
    const std::optional<std::uint64_t> hash = arguments_.archive.poll_tape_hash();
    if (!hash || step_ != Step::kRunning) return;
    tape_hash_timer_.cancel();
    plan_.cluster.record.tape_hash = hash;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) send_request(machine, SetTapeHash{*hash});
  }

  AgentRequest watch_request_;
  // The relays' timeout exceeds the interval of the heartbeats, because only those are certain to get a reply.
  RemoteCluster cluster_{arguments_.loop,
                         arguments_.layout.cluster.secret,
                         plan_.setup.settings,
                         get_timeouts().get_suspicion_timeout(),
                         get_timeouts().get_loss_timeout(),
                         plan_.sum_planned_loads()};
  std::deque<MachineState> machines_;
  PlacementQuery query_ = make_query();
  std::vector<std::string> replica_machine_names_ = read_replica_machine_names(arguments_.archive.get_directory());
  std::set<NodeIndex> adopted_replicas_;  // The query has replaced their machines by those of their copies.
  bool has_announced_wait_ = false;
  Step step_ = Step::kQuery;
  Timestamp step_time_ = get_monotonic_time();
  Timestamp reply_time_ = step_time_;  // Of the last answer to a query or join request.
  LaunchRequest request_;
  AgentRequest join_request_;                // During Step::kJoin.
  std::set<MachineIndex> joining_machines_;  // That have not answered.
  Duration join_timeout_ = get_timeouts().get_long_timeout();
  Timestamp check_time_ = step_time_;
  Duration controller_silence_ = 0;  // For how long no machine has reported a controller. A pause does not count.
  Timestamp next_fetch_time_ = 0;
  int failed_launch_count_ = 0;
  bool is_relaunch_ = false;
  bool is_superseded_ = false;
  Timer tape_hash_timer_;
  ClusterFileWatcher cluster_file_watcher_{arguments_.archive.get_record().cluster_file};
  Timer cluster_file_timer_;
};

}  // namespace

std::unique_ptr<Deployment> deploy_on_cluster(Deployment::Arguments arguments) {
  return std::make_unique<ClusterDeployment>(std::move(arguments));
}

}  // namespace lomond
