#include "cluster/agent/launch_member.h"

#include <unistd.h>

#include "base/log.h"
#include "cluster/agent/launch_files.h"
#include "cluster/supervisor/control_intervals.h"
#include "journal/directory/replica_markers.h"

namespace lomond {

LaunchMember::LaunchMember(EventLoop& loop, LaunchPlan& plan, MachineIndex machine, const SecretKey& key,
                           const Path& directory, Endpoint first_endpoint, Handlers handlers)
    : plan_(plan),
      machine_(machine),
      incarnation_(hash_bytes(generate_key()) | 1),
      directory_(directory),
      handlers_(std::move(handlers)),
      has_tape_(!plan.setup.machines[machine].has_role(Role::kSequencer) ||
                access(plan.cluster.record.spec.tape_path.c_str(), R_OK) == 0),
      supervisor_(loop, {plan.cluster, key, directory}, first_endpoint,
                  [this](const MachineEvent& event) { handle_event(event); }),
      peer_(plan.setup, machine, incarnation_, *this),
      peer_timer_(loop, [this] { advance_peer(); }),
      health_timer_(loop, [this] { peer_.report_health(); }),
      dependency_timer_(loop,
                        [this] {
                          update_dependencies();
                          disconnect_isolated_clients();
                        }),
      placement_retry_timer_(loop, [this] { save_placement(peer_.get_configuration()); }) {
  peer_timer_.schedule_once(0);
  if (plan.setup.is_local) return;
  load_meter_.emplace(loop, [this] { return sum_cpu_time(ledger_.sum_counters()); });
  dependency_timer_.schedule_periodic(kDependencyCheckInterval);
}

void LaunchMember::handle_command(const LaunchCommand& command) {
  advance_peer();
  std::visit(Overloaded{[&](const Configuration& first) { peer_.start_launch(first); },
                        [&](const InjectFault& fault) {
                          if (!is_stopping_) supervisor_.inject_fault(fault);
                        },
                        [&](const MembershipChange& change) {
                          if (change.launch != plan_.number) return;
                          membership_change_ = change;
                          peer_.report_health();
                        },
                        [&](const StopLaunch& stop) {
                          if (stop.number != plan_.number) return;
                          stop_nodes();
                          peer_.report_health();
                        }},
             command);
}

void LaunchMember::handle_message(MachineIndex sender, const PeerMessage& message) {
  advance_peer();
  peer_.handle_message(sender, message);
}

void LaunchMember::begin_leaving() {
  is_leaving_ = true;
  health_timer_.schedule_once(0);
}

bool LaunchMember::may_exit() const {
  if (is_stopping_) return has_stopped_;
  const Configuration& configuration = peer_.get_configuration();
  return configuration.version == 0 || configuration.machines[machine_].may_exit ||
         configuration.machines[machine_].exclusion == Exclusion::kCutOff ||
         peer_.get_controller_silence() > 2 * plan_.setup.timeouts.get_silence_timeout();
}

MachineProgress LaunchMember::collect_progress(Cursor& cursor) const {
  if (cursor.incarnation != incarnation_) cursor = {incarnation_};
  MachineProgress progress{.launch = plan_.number,
                           .incarnation = incarnation_,
                           .controller = peer_.get_controller(),
                           .controller_silence = peer_.get_controller_silence(),
                           .broken_links = broken_links_,
                           .has_stopped = has_stopped_};
  const Configuration& configuration = peer_.get_configuration();
  if (cursor.version < configuration.version && std::ranges::count(configuration.voters, machine_) > 0) {
    cursor.version = configuration.version;
    progress.configuration = configuration;
  }
  ledger_.collect_changes(cursor.ledger, get_progress_interval(plan_.agents.size()), progress);
  return progress;
}

double LaunchMember::sum_planned_load() const {
  // The machine of a finished host is the first to which the controller moves the run's other sessions.
  constexpr double kFinishedNodeWeight = 0.5;
  if (is_stopping_) return 0;
  double load = 0;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    load += peer_.get_configuration().get_spec(plan_.setup, node->health.index).load *
            (node->health.is_done ? kFinishedNodeWeight : 1);
  }
  return load;
}

void LaunchMember::send_message(MachineIndex machine, const PeerMessage& message) {
  if (machine != machine_) return handlers_.send_to_peer(machine, message);
  own_messages_.push_back(message);
  peer_timer_.schedule_once(0);
}

void LaunchMember::advance_peer() {
  const Timestamp now = get_monotonic_time();
  peer_.advance_time(std::min(now - std::exchange(advance_time_, now), kMaxClockStep));
  while (!own_messages_.empty()) {
    for (const PeerMessage& message : std::exchange(own_messages_, {})) peer_.handle_message(machine_, message);
  }
  supervisor_.set_tape_time(peer_.get_tape_time());
  peer_timer_.schedule_once(peer_.get_timer_delay());
}

void LaunchMember::apply_configuration(const Configuration& configuration) {
  handlers_.on_news();
  save_placement(configuration);
  if (configuration.phase != RunPhase::kRunning) stop_nodes();
  if (is_stopping_) return;
  for (const Suspension& suspension : configuration.suspensions)
    supervisor_.suspend_strategy(suspension.strategy_index);
  if (!configuration.rebuilt_groups.empty())
    supervisor_.record_rebuild(configuration.nodes[count_replicas(plan_.setup)].rebuild_version != 0);

  std::set<NodeIndex> bound_nodes;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    const NodeIndex index = node->health.index;
    if (configuration.nodes[index].number == node->health.assignment) {
      bound_nodes.insert(index);
    } else {
      supervisor_.remove_node(index);
      ledger_.remove_node(index);
    }
  }
  std::vector<NodeIndex> startable_nodes;
  std::vector<bool> is_window_holder;
  const std::size_t replica_count = count_replicas(plan_.setup);
  for (NodeIndex index = 0; index < configuration.nodes.size(); ++index) {
    const NodeAssignment& node = configuration.nodes[index];
    is_window_holder.push_back(configuration.is_window_holder(plan_.setup, index));
    // A replica's former address goes at once, so that no new process finds a quorum of abandoned disks.
    if (node.ports || index < replica_count) {
      supervisor_.set_colocated(index, plan_.setup.are_colocated(node.machine, machine_));
      supervisor_.set_address(index, plan_.get_address(node));
    }
    if (node.machine != machine_ || configuration.machines[machine_].incarnation != incarnation_) continue;
    if (!bound_nodes.contains(index)) {
      const NodeSpec& spec = configuration.get_spec(plan_.setup, index);
      if (spec.role == Role::kJournal) prepare_replica_directory(spec, node);
      NodeHealth health{index, node.number};
      std::ranges::transform(supervisor_.bind_node(index, spec, node.number), health.ports.begin(), &Endpoint::port);
      ledger_.add_node(spec, health);
      health_timer_.schedule_once(0);
    }
    supervisor_.set_session_modes(index, configuration.list_session_modes(plan_.setup, index));
    if (node.ports) startable_nodes.push_back(index);
  }
  supervisor_.set_window_holders(is_window_holder);
  for (const NodeIndex index : startable_nodes) supervisor_.start_node(index);
}

// Launches and readers find the replicas through these files, so a moved replica waits for its peers' machines to flush
// them.
void LaunchMember::save_placement(const Configuration& configuration) {
  if (plan_.setup.is_local || saved_placement_version_ == configuration.placement_version) return;
  if (!must_store_placement(plan_.setup, configuration, machine_)) return;
  try {
    write_launch_files(directory_, plan_.setup, configuration);
    saved_placement_version_ = configuration.placement_version;
    health_timer_.schedule_once(0);
  } catch (const std::exception& error) {
    log_error("{}", error.what());
    placement_retry_timer_.schedule_once(plan_.setup.timeouts.failure);
  }
}

void LaunchMember::prepare_replica_directory(const NodeSpec& spec, const NodeAssignment& node) const {
  try {
    const Path directory = directory_ / "journal" / spec.name;
    if (node.number == node.move_number) rename_abandoned_replica(directory);
    if (node.has_served) record_served_replica(directory_, spec.name);
    if (node.scope == ReplicaScope::kSeparateMachines && !has_replica_served(directory_, spec.name))
      create_empty_replica(directory);
    if (node.accepts_lost_commits && !std::filesystem::exists(directory))
      create_rebuilt_replica(directory, node.move_number);
  } catch (const std::exception& error) {
    log_error("{}", error.what());  // The replica fails on such a disk too.
  }
}

void LaunchMember::stop_nodes() {
  dependency_timer_.cancel();
  placement_retry_timer_.cancel();
  if (!std::exchange(is_stopping_, true)) supervisor_.stop_nodes();
}

void LaunchMember::handle_event(const MachineEvent& event) {
  if (std::holds_alternative<NodesStopped>(event)) {
    has_stopped_ = true;
    handlers_.on_news();
  }
  const auto* report = std::get_if<NodeReport>(&event);
  if (report != nullptr && !plan_.setup.is_local) {
    session_load_meter_.add_status(peer_.get_configuration().get_spec(plan_.setup, report->node_index), report->status,
                                   get_monotonic_time());
  }
  const Timestamp tape_time = report != nullptr ? 0 : std::max(ledger_.get_live_tape_time(), peer_.get_tape_time());
  if (ledger_.handle_event(event, tape_time) && !health_timer_.is_scheduled())
    health_timer_.schedule_once(kHealthReportDelay);
}

MachineHealth LaunchMember::get_health() {
  MachineHealth health{
      .tape_time = ledger_.get_live_tape_time(), .has_tape = has_tape_, .is_stop_requested = is_stopping_};
  for (const NodeProgress* node : ledger_.list_nodes()) health.nodes.push_back(node->health);
  if (plan_.setup.is_local) return health;
  health.saved_placement_version = saved_placement_version_;
  health.broken_links = broken_links_;
  health.awaited_nodes = awaited_nodes_;
  health.load = load_meter_->get_load();
  health.is_leaving = is_leaving_;
  health.core_count = core_count_;
  if (membership_change_ &&
      membership_change_->previous_change_count >= peer_.get_configuration().membership_change_count)
    health.membership_change = membership_change_;
  session_load_meter_.complete_health(health, get_monotonic_time());
  std::error_code error;
  if (const std::filesystem::space_info space = std::filesystem::space(directory_, error); !error) {
    health.disk_size = space.capacity;
    health.free_disk_size = space.available;
  }
  return health;
}

// The other machines may have replaced a gateway, whose heartbeats would still hold its outside clients. A restart
// closes their connections, and the new process accepts logins only if it can take over their streams.
void LaunchMember::disconnect_isolated_clients() {
  // It exceeds the time to elect another controller.
  const Duration timeout = 2 * plan_.setup.timeouts.get_silence_timeout();
  const bool was_isolated = std::exchange(is_isolated_, peer_.get_configuration_age() > timeout);
  if (was_isolated || !is_isolated_ || plan_.cluster.record.kind != RunKind::kServe) return;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    if (peer_.get_configuration().get_spec(plan_.setup, node->health.index).role == Role::kGateway)
      supervisor_.inject_fault({node->health.index, FaultAction::kKill});
  }
}

void LaunchMember::update_dependencies() {
  const Configuration& configuration = peer_.get_configuration();
  std::set<BrokenLink> links;
  const auto add_link = [&](MachineIndex client, Endpoint server) {
    const std::optional<NodeIndex> index = plan_.find_node(configuration, server);
    if (index && configuration.nodes[*index].machine != client)
      links.insert({client, *index, configuration.nodes[*index].number});
  };
  for (const auto& [local, remote] : tcp_monitor_.list_stalled_connections()) {
    add_link(machine_, remote);
    const auto client = std::ranges::find(plan_.agents, remote.address, &Endpoint::address);
    if (client != plan_.agents.end()) add_link(client - plan_.agents.begin(), local);
  }
  std::set<NodeIndex> awaited_nodes;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    for (const Wait& wait : node->waits) {
      // A supervisor keeps a node's ports open, so only the network refuses a connection for this long.
      if (wait.kind == WaitKind::kConnection && wait.duration >= plan_.setup.timeouts.get_suspicion_timeout())
        add_link(machine_, wait.peer);
      if (const std::optional<NodeIndex> index = plan_.find_node(configuration, wait.peer))
        awaited_nodes.insert(*index);
    }
  }
  if (!std::ranges::includes(broken_links_, links)) health_timer_.schedule_once(0);
  broken_links_.assign(links.begin(), links.end());
  awaited_nodes_.assign(awaited_nodes.begin(), awaited_nodes.end());
}

}  // namespace lomond
