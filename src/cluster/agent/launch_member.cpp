#include "cluster/agent/launch_member.h"

#include "base/log.h"
#include "base/planted_bug.h"
#include "cluster/supervisor/control_intervals.h"

namespace lomond {

LaunchMember::LaunchMember(EventLoop& loop, LaunchPlan& plan, MachineIndex machine, const SecretKey& key,
                           const Path& directory, Endpoint first_endpoint, Handlers handlers)
    : plan_(plan),
      machine_(machine),
      incarnation_(get_platform().draw_random_bits() | 1),
      storage_(get_platform().open_storage(directory)),
      handlers_(std::move(handlers)),
      has_tape_(get_platform().is_file_readable(plan.cluster.record.spec.tape_path)),
      runner_(get_platform().start_node_runner(loop, {plan.cluster, key, directory}, first_endpoint,
                                               [this](const MachineEvent& event) { handle_event(event); })),
      peer_(plan.setup, machine, incarnation_, *this),
      peer_timer_(loop, [this] { advance_peer(); }),
      health_timer_(loop, [this] { peer_.report_health(); }),
      dependency_timer_(loop,
                        [this] {
                          update_dependencies();
                          update_memory_share();
                          disconnect_isolated_clients();
                          pace_meter_.update_table(runner_->get_node_table().pacing, peer_.get_pace(), core_count_,
                                                   get_platform().read_usage().busy, get_monotonic_time());
                        }),
      placement_retry_timer_(loop, [this] { save_placement(peer_.get_configuration()); }) {
  peer_timer_.schedule_once(0);
  if (plan.setup.is_local) return;
  monitor_ = get_platform().start_monitor(
      loop, [this] { return sum_cpu_time(ledger_.sum_counters()) + handlers_.sum_other_work().cpu_time; });
  dependency_timer_.schedule_periodic(plan.setup.settings.dependency_check_interval);
}

void LaunchMember::handle_command(const LaunchCommand& command) {
  advance_peer();
  std::visit(Overloaded{[&](const Configuration& first) { peer_.start_launch(first); },
                        [&](const InjectFault& fault) {
                          if (!is_stopping_) runner_->inject_fault(fault);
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
  if (is_bug_planted("exit_before_handover")) return true;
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
  ledger_.collect_changes(cursor.ledger, plan_.setup.get_progress_interval(), progress);
  return progress;
}

void LaunchMember::add_placed_work(PlacedWork& work) const {
  // The machine of a finished host is the first to which the controller moves the run's other sessions.
  constexpr double kFinishedNodeWeight = 0.5;
  work.cpu_time += sum_cpu_time(ledger_.sum_counters());
  if (is_stopping_) return;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    const NodeSpec& spec = peer_.get_configuration().get_spec(plan_.setup, node->health.index);
    work.planned_load += spec.load * (node->health.is_done ? kFinishedNodeWeight : 1);
    work.host_count += spec.role == Role::kHost ? 1 : 0;
  }
}

// The shares of MemoryBudget are those of one host for each path.
void LaunchMember::update_memory_share() {
  if (plan_.setup.is_local) return;
  PlacedWork work = handlers_.sum_other_work();
  add_placed_work(work);
  const double share =
      static_cast<double>(kHostPaths.size()) / static_cast<double>(std::max(work.host_count, kHostPaths.size()));
  runner_->get_node_table().memory_share = monitor_->get_load().is_memory_low(plan_.setup.settings) ? share / 2 : share;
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
  runner_->set_tape_time(peer_.get_tape_time());
  peer_timer_.schedule_once(peer_.get_timer_delay());
}

void LaunchMember::apply_configuration(const Configuration& configuration) {
  handlers_.on_news();
  save_placement(configuration);
  if (configuration.phase != RunPhase::kRunning) stop_nodes();
  if (is_stopping_) return;
  NodeTable& table = runner_->get_node_table();
  for (const Suspension& suspension : configuration.suspensions)
    table.is_suspended.at(suspension.strategy_index) = true;
  if (!configuration.rebuilt_groups.empty()) {
    table.has_rebuilt_group = true;
    table.needs_last_window = configuration.nodes[count_replicas(plan_.setup)].rebuild_version != 0;
  }

  std::set<NodeIndex> bound_nodes;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    const NodeIndex index = node->health.index;
    if (configuration.nodes[index].number == node->health.assignment) {
      bound_nodes.insert(index);
    } else {
      runner_->remove_node(index);
      ledger_.remove_node(index);
    }
  }
  std::vector<NodeIndex> startable_nodes;
  std::vector<bool> is_window_holder;
  const std::size_t replica_count = count_replicas(plan_.setup);
  published_locations_.resize(configuration.nodes.size());
  for (NodeIndex index = 0; index < configuration.nodes.size(); ++index) {
    const NodeAssignment& node = configuration.nodes[index];
    is_window_holder.push_back(configuration.is_window_holder(plan_.setup, index));
    // A replica's former address goes at once, so that no new process finds a quorum of abandoned disks.
    const NodeLocation location{node.machine, node.ports};
    if ((node.ports || index < replica_count) && std::exchange(published_locations_[index], location) != location) {
      // This comes first, because a replica reads it when it connects to a peer.
      table.is_colocated.at(index) = plan_.setup.are_colocated(node.machine, machine_);
      runner_->set_address(index, plan_.get_address(node));
    }
    const bool is_admitted = configuration.machines[machine_].incarnation == incarnation_;
    if (node.machine != machine_ || (!is_admitted && !is_bug_planted("reuse_assignment_after_restart"))) continue;
    if (!bound_nodes.contains(index)) {
      const NodeSpec& spec = configuration.get_spec(plan_.setup, index);
      if (spec.role == Role::kJournal) prepare_replica_directory(spec, node);
      NodeHealth health{index, node.number};
      std::ranges::transform(runner_->bind_node(index, spec, node.number), health.ports.begin(), &Endpoint::port);
      ledger_.add_node(spec, health, node.is_planned);
      health_timer_.schedule_once(0);
    }
    runner_->set_session_modes(index, configuration.list_session_modes(plan_.setup, index));
    if (node.ports) startable_nodes.push_back(index);
  }
  table.set_window_holders(is_window_holder);
  table.rebuild_version = configuration.last_rebuild_version;
  update_memory_share();
  for (const NodeIndex index : startable_nodes) runner_->start_node(index);
}

// Launches and readers find the replicas through these files, so a moved replica waits for its peers' machines to flush
// them.
void LaunchMember::save_placement(const Configuration& configuration) {
  if (plan_.setup.is_local || saved_placement_version_ == configuration.placement_version) return;
  if (!must_store_placement(plan_.setup, configuration, machine_)) return;
  try {
    storage_->store_placement(plan_.setup, configuration);
    saved_placement_version_ = configuration.placement_version;
    health_timer_.schedule_once(0);
  } catch (const std::exception& error) {
    log_error("{}", error.what());
    placement_retry_timer_.schedule_once(plan_.setup.timeouts.failure);
  }
}

void LaunchMember::prepare_replica_directory(const NodeSpec& spec, const NodeAssignment& node) const {
  try {
    storage_->prepare_replica(spec, node);
  } catch (const std::exception& error) {
    log_error("{}", error.what());  // The replica fails on such a disk too.
  }
}

void LaunchMember::stop_nodes() {
  dependency_timer_.cancel();
  placement_retry_timer_.cancel();
  if (!std::exchange(is_stopping_, true)) runner_->stop_nodes();
}

void LaunchMember::handle_event(const MachineEvent& event) {
  if (std::holds_alternative<NodesStopped>(event)) {
    has_stopped_ = true;
    handlers_.on_news();
  }
  const auto* report = std::get_if<NodeReport>(&event);
  if (report != nullptr && !plan_.setup.is_local) {
    const Configuration& configuration = peer_.get_configuration();
    const NodeSpec& spec = configuration.get_spec(plan_.setup, report->node_index);
    session_load_meter_.add_status(spec, report->status, get_monotonic_time());
    if (spec.role == Role::kHost && has_dependent_steps(spec.path)) {
      pace_meter_.add_status(report->node_index, configuration.list_session_modes(plan_.setup, report->node_index),
                             report->status, get_monotonic_time());
    }
  }
  const Timestamp tape_time = report != nullptr ? 0 : std::max(ledger_.get_live_tape_time(), peer_.get_tape_time());
  const bool has_changed = ledger_.handle_event(event, tape_time);
  if (has_changed && !health_timer_.is_scheduled())
    health_timer_.schedule_once(plan_.setup.settings.health_report_delay);
  if (has_changed || (report != nullptr && !report->status.sealed_sessions.empty())) handlers_.on_news();
}

MachineHealth LaunchMember::get_health() {
  MachineHealth health{
      .tape_time = ledger_.get_live_tape_time(), .has_tape = has_tape_, .is_stop_requested = is_stopping_};
  for (const NodeProgress* node : ledger_.list_nodes()) health.nodes.push_back(node->health);
  if (plan_.setup.is_local) return health;
  health.saved_placement_version = saved_placement_version_;
  health.broken_links = broken_links_;
  health.awaited_nodes = awaited_nodes_;
  health.load = monitor_->get_load();
  health.is_leaving = is_leaving_;
  health.core_count = core_count_;
  if (membership_change_ &&
      membership_change_->previous_change_count >= peer_.get_configuration().membership_change_count)
    health.membership_change = membership_change_;
  session_load_meter_.complete_health(health, get_monotonic_time());
  health.slowest_position = pace_meter_.find_slowest_position(get_monotonic_time());
  for (const NodeProgress* node : ledger_.list_nodes()) {
    const NodeSpec& spec = peer_.get_configuration().get_spec(plan_.setup, node->health.index);
    if (spec.role != Role::kHost || has_dependent_steps(spec.path) || node->health.is_done) continue;
    for (const ReportedPosition position : node->session_positions) {
      if (position)
        health.slowest_replay_position = std::min(*position, health.slowest_replay_position.value_or(*position));
    }
  }
  health.other_load = handlers_.sum_other_work().planned_load;
  for (const NodeProgress* node : ledger_.list_nodes()) {
    if (health.load.is_memory_low(plan_.setup.settings) && node->health.state == NodeState::kReady &&
        peer_.get_configuration().get_spec(plan_.setup, node->health.index).role == Role::kHost)
      health.host_memory.push_back({monitor_->read_process_memory(node->pid), node->health.index});
  }
  const std::filesystem::space_info space = storage_->read_space();
  health.disk_size = space.capacity;
  health.free_disk_size = space.available;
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
      runner_->inject_fault({node->health.index, FaultAction::kKill});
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
  const bool has_nodes = !ledger_.list_nodes().empty();
  for (const auto& [local, remote] :
       has_nodes ? monitor_->list_stalled_connections() : std::vector<StalledConnection>()) {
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
