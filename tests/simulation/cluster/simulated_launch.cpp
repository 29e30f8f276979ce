#include "tests/simulation/cluster/simulated_launch.h"

#include "cluster/controller/first_configuration.h"

namespace lomond {

void SimulatedMachine::start_agent() {
  power_off();
  incarnation = launch_.random.draw_bits() | 1;
  peer.emplace(launch_.setup, index_, incarnation, static_cast<PeerEnvironment&>(*this));
}

void SimulatedMachine::power_off() {
  peer.reset();
  nodes.clear();
  followers_.clear();
  is_leaving = false;
  inbox.clear();
}

void SimulatedMachine::run_step(Duration elapsed) {
  if (!peer) inbox.clear();
  if (!peer || launch_.now < paused_until) return;
  // All peers share the setup.
  if (machine_count_ != 0 && machine_count_ != launch_.setup.machines.size()) launch_.resize_setup(machine_count_);
  peer->advance_time(static_cast<Duration>(clock_rate * static_cast<double>(elapsed)));
  for (const auto& [sender, message] : std::exchange(inbox, {})) peer->handle_message(sender, message);
  for (auto& [index, node] : nodes) {
    if (node.state == NodeState::kReady && peer->get_configuration().get_spec(launch_.setup, index).holds_window)
      run_host(node);
  }
  if (is_leaving && peer->get_configuration().version != 0 && peer->get_configuration().machines[index_].may_exit)
    power_off();
}

// A writer adds one record per step, and a follower reproduces four.
void SimulatedMachine::run_host(NodeHealth& host) {
  const std::vector<SessionAssignment>& sessions =
      peer->get_configuration().get_spec(launch_.setup, host.index).sessions;
  const std::vector<SessionMode> modes = peer->get_configuration().list_session_modes(launch_.setup, host.index);
  const std::vector<HandoverStatus> previous_handovers = std::exchange(host.handovers, {});
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    const SessionAssignment session = sessions[index];
    SimulatedStream& stream = launch_.streams[session];
    if (modes[index] == SessionMode::kAbsent) {
      host.handovers.push_back({session, HandoverState::kEnded});
    } else if (modes[index] == SessionMode::kFollow || modes[index] == SessionMode::kVerify) {
      std::uint64_t& count = followers_[{host.assignment, session}];
      count = std::min(count + 4, stream.record_count);
      const HandoverState state = count > stream.reproducible_count ? HandoverState::kFailed
                                  : count == stream.record_count    ? HandoverState::kCaughtUp
                                                                    : HandoverState::kNone;
      host.handovers.push_back({session, state, modes[index] == SessionMode::kVerify ? count : 0});
    } else if (const auto follower = followers_.extract({host.assignment, session}); host.assignment >= stream.fence) {
      if (follower && (follower.mapped() != stream.record_count || follower.mapped() > stream.reproducible_count)) {
        throw ControlViolation("strategy {} is handed over with {} of {} records", session.strategy_index,
                               follower.mapped(), stream.record_count);
      }
      stream.fence = host.assignment;
      if (modes[index] == SessionMode::kRun) ++stream.record_count;
      if (modes[index] == SessionMode::kPause)
        host.handovers.push_back({session, HandoverState::kPaused, stream.record_count});
    }
  }
  if (host.handovers != previous_handovers) peer->report_health();
}

// Each step waits for the machine's latency, and for a part of each other session's steps. No session is faster than
// the feed, or than the core can do all work.
void SimulatedMachine::add_session_loads(MachineHealth& health) const {
  constexpr double kStepWork = 200e-6;
  double total_step_count = 0;
  double core_time = background_time;
  for (const auto& [index, node] : nodes) {
    const NodeSpec& spec = peer->get_configuration().get_spec(launch_.setup, index);
    if (!spec.holds_window) continue;
    const std::vector<SessionMode> modes = peer->get_configuration().list_session_modes(launch_.setup, index);
    for (std::size_t session = 0; session < modes.size(); ++session) {
      const SimulatedStream& stream = launch_.streams[spec.sessions[session]];
      if (modes[session] != SessionMode::kRun || stream.step_count == 0) continue;
      health.session_loads.push_back({spec.sessions[session], stream.step_count, stream.cpu_time});
      total_step_count += stream.step_count;
      core_time += stream.cpu_time + stream.step_count * kStepWork;
    }
  }
  for (SessionLoad& load : health.session_loads) {
    load.wait_time = load.step_count * step_latency;
    load.active_time = load.cpu_time + load.wait_time + (total_step_count - load.step_count) * kStepWork;
    load.total_time = std::max({load.active_time, core_time, launch_.feed_time});
    health.load.idle_share = std::min(health.load.idle_share, 1 - core_time / load.total_time);
    load.book_time = launch_.streams[load.session].book_time;
    load.remaining_share = launch_.remaining_share;
    for (const auto member : kSessionLoadMembers) load.*member *= load.remaining_share;
  }
  health.slowest_position = slowest_position;
  health.slowest_replay_position = slowest_replay_position;
  health.quorum_latency = total_step_count > 0 ? step_latency : 0;
}

void SimulatedMachine::send_message(MachineIndex machine, const PeerMessage& message) {
  launch_.transmit_message(index_, machine, message);
}

void SimulatedMachine::apply_configuration(const Configuration& configuration) {
  launch_.check_commit(configuration);
  if (can_store_placement && must_store_placement(launch_.setup, configuration, index_)) {
    stored.version = configuration.placement_version;
    stored.placement = configuration.get_placement(launch_.setup);
  }
  std::erase_if(nodes,
                [&](const auto& entry) { return configuration.nodes[entry.first].number != entry.second.assignment; });
  for (NodeIndex index = 0; index < configuration.nodes.size(); ++index) {
    if (configuration.nodes[index].machine == index_ && configuration.machines[index_].incarnation == incarnation)
      nodes.try_emplace(index, NodeHealth{index, configuration.nodes[index].number});
  }
}

void SimulatedMachine::update_machines(const Configuration& configuration) {
  launch_.resize_setup(configuration.machines.size() - configuration.added_machines.size());
  configuration.update_machine_specs(launch_.setup.machines);
  launch_.setup.timeouts.overload_factor = configuration.overload_factor;
  machine_count_ = configuration.machines.size();
}

// Hosts use every replica, the coordinator and every engine. A replica becomes ready while it reaches both peers.
MachineHealth SimulatedMachine::get_health() {
  const Configuration& configuration = peer->get_configuration();
  MachineHealth health{
      .load = load, .tape_time = tape_time, .has_tape = has_tape, .saved_placement_version = stored.version};
  health.is_leaving = is_leaving;
  if (std::ranges::count(configuration.voters, index_) > 0)
    health.membership_change = launch_.get_membership_change(configuration);
  add_session_loads(health);
  const auto can_reach = [&](NodeIndex server) {
    const NodeAssignment& node = configuration.nodes[server];
    if (!launch_.is_cut(index_, node.machine) && launch_.machines[node.machine].peer) return true;
    health.broken_links.push_back({index_, server, node.number});
    return false;
  };
  bool has_host = false;
  for (auto& [index, node] : nodes) {
    const Role role = configuration.get_spec(launch_.setup, index).role;
    has_host |= role == Role::kHost;
    const bool has_peers = role != Role::kJournal || std::ranges::all_of(get_peers(index), can_reach);
    if (configuration.nodes[index].ports && has_peers && node.state == NodeState::kStarting) {
      node.state = role == Role::kSequencer && !has_tape ? NodeState::kFailed : NodeState::kReady;
      if (role == Role::kJournal) recover_replica(index);
    }
    health.nodes.push_back(node);
  }
  for (NodeIndex server = 0; has_host && launch_.setup.topology[server].role <= Role::kEngine; ++server) {
    if (launch_.setup.topology[server].role != Role::kSequencer) can_reach(server);
  }
  return health;
}

void SimulatedMachine::recover_replica(NodeIndex replica) {
  std::uint64_t& record_count = record_counts[replica];
  for (const NodeIndex other : get_peers(replica)) {
    const MachineIndex machine = peer->get_configuration().nodes[other].machine;
    record_count = std::max(record_count, launch_.machines[machine].record_counts[other]);
  }
  if (launch_.get_latest().nodes[replica].number == nodes.at(replica).assignment &&
      record_count < launch_.committed_record_count)
    throw ControlViolation("replica {} has recovered {} of {} records", replica, record_count,
                           launch_.committed_record_count);
}

SimulatedLaunch::SimulatedLaunch(std::uint64_t seed, std::size_t worker_count, std::size_t spare_count) : random(seed) {
  const auto add_machines = [&](const std::string& name, std::size_t count, const std::vector<Role>& roles) {
    for (std::size_t number = 1; number <= count; ++number)
      setup.machines.push_back({.name = name + std::to_string(number), .roles = roles, .is_spare = name == "spare"});
  };
  add_machines("journal", kGroupSize, {Role::kJournal});
  add_machines("head", 1, {Role::kCoordinator, Role::kSequencer});
  add_machines("worker", worker_count, {Role::kEngine, Role::kGateway, Role::kHost});
  add_machines("spare", spare_count, {Role::kJournal, Role::kCoordinator, Role::kEngine, Role::kGateway, Role::kHost});

  const auto add_node = [&](Role role, MachineIndex machine) -> NodeSpec& {
    const std::uint32_t role_index = std::ranges::count(setup.topology, role, &NodeSpec::role);
    planned_machines_.push_back(machine);
    return setup.topology.emplace_back(NodeSpec{fmt::format("{}-{}", get_name(role), role_index), role, role_index});
  };
  for (MachineIndex machine = 0; machine < kGroupSize; ++machine) add_node(Role::kJournal, machine).load = 2.5;
  for (const Role role : {Role::kCoordinator, Role::kSequencer}) add_node(role, kHead);
  for (MachineIndex worker = 0; worker < worker_count; ++worker) add_node(Role::kEngine, kFirstWorker + worker);
  for (const SessionPath path : {SessionPath::kLive, SessionPath::kReplay}) {
    for (MachineIndex worker = 0; worker < worker_count; ++worker) {
      NodeSpec& host = add_node(Role::kHost, kFirstWorker + worker);
      host.path = path;
      host.holds_window = path == SessionPath::kLive;
      for (std::uint32_t index = 0; index < 4; ++index) {
        host.sessions.push_back({path, 4 * worker + index});
        if (host.holds_window) streams[host.sessions.back()] = {};
      }
    }
  }
  while (machines.size() < setup.machines.size()) machines.emplace_back(*this, machines.size());
  machines[kHead].has_tape = true;
  cluster_file_ = setup.machines;
  start_launch();
}

void SimulatedLaunch::resize_setup(std::size_t machine_count) {
  while (setup.machines.size() < machine_count) setup.machines.push_back(cluster_file_[setup.machines.size()]);
  setup.machines.resize(machine_count);
}

MachineIndex SimulatedLaunch::add_machine() {
  cluster_file_.push_back({.name = fmt::format("added{}", machines.size()),
                           .roles = {Role::kJournal, Role::kCoordinator, Role::kEngine, Role::kGateway, Role::kHost}});
  machines.emplace_back(*this, machines.size()).start_agent();
  return machines.size() - 1;
}

std::optional<MembershipChange> SimulatedLaunch::get_membership_change(const Configuration& configuration) const {
  MembershipChange change{.previous_change_count = configuration.membership_change_count};
  for (const MachineSpec& spec : std::span(cluster_file_).subspan(configuration.machines.size()))
    change.added_machines.push_back({spec});
  return change.added_machines.empty() ? std::nullopt : std::optional(change);
}

MachineIndex SimulatedLaunch::find_session_machine(SessionAssignment session) const {
  for (NodeIndex index = 0; index < latest_.nodes.size(); ++index) {
    const NodeAssignment& node = latest_.nodes[index];
    if (node.machine != kNoMachine && latest_.find_move_to(index) == nullptr &&
        std::ranges::count(latest_.get_spec(setup, index).sessions, session) >
            std::ranges::count(node.departed_sessions, session))
      return node.machine;
  }
  return kNoMachine;
}

bool SimulatedLaunch::start_launch(std::span<const std::string> abandoned_disks) {
  PlacementQuery query{output_directory};
  for (const SimulatedMachine& machine : machines)
    query.answers.push_back(machine.peer || latest_.version == 0 ? std::optional(machine.stored) : std::nullopt);
  LaunchRequest request{query.find_last_number() + 1, {}, planned_machines_, query.find_latest_launch().placement};
  request.abandoned_replicas = find_abandoned_replicas(setup, request.stored, abandoned_disks);
  if (!query.list_missing_replicas(request.abandoned_replicas).empty()) return false;

  packets_.clear();
  commits_.clear();
  request.incarnations.resize(machines.size());
  for (MachineIndex index = 0; index < machines.size(); ++index) {
    if (!query.answers[index]) continue;
    machines[index].start_agent();
    machines[index].stored.last_number = request.launch;
    request.incarnations[index] = machines[index].incarnation;
  }
  const Configuration first = plan_first_configuration(setup, request);
  output_directory = {first.placement_version, first.get_placement(setup)};
  for (SimulatedMachine& machine : machines) {
    if (machine.peer) machine.peer->start_launch(first);
  }
  return true;
}

void SimulatedLaunch::commit_record(std::optional<NodeIndex> lagging_replica) {
  std::vector<NodeIndex> quorum;
  for (NodeIndex replica = 0; replica < kGroupSize; ++replica) {
    if (replica != lagging_replica && is_node_ready(replica)) quorum.push_back(replica);
  }
  if (quorum.size() < 2) return;
  ++committed_record_count;
  for (const NodeIndex replica : quorum)
    machines[latest_.nodes[replica].machine].record_counts[replica] = committed_record_count;
}

bool SimulatedLaunch::run_until(const std::function<bool()>& is_done, Duration timeout) {
  for (const Timestamp deadline = now + timeout; !is_done(); now += kStep) {
    if (now >= deadline) return false;
    for (; !packets_.empty() && packets_.begin()->first <= now; packets_.erase(packets_.begin())) {
      Packet& packet = packets_.begin()->second;
      machines[packet.receiver].inbox.emplace_back(packet.sender, std::move(packet.message));
    }
    for (SimulatedMachine& machine : machines) machine.run_step(kStep);
    has_had_two_controllers |= count_controllers() > 1;
  }
  return true;
}

void SimulatedLaunch::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void SimulatedLaunch::transmit_message(MachineIndex sender, MachineIndex receiver, const PeerMessage& message) {
  ++message_count;
  if (const auto* proposal = std::get_if<Proposal>(&message);
      proposal != nullptr && receiver == proposal->configuration.voters.front())
    open_proposals_.push_back(proposal->configuration);
  if (const auto* heartbeat = std::get_if<ControlHeartbeat>(&message); heartbeat != nullptr && heartbeat->committed)
    patch_size += heartbeat->committed->data.size();
  if (sender == receiver) {
    machines[receiver].inbox.emplace_back(sender, message);
  } else if (!is_cut(sender, receiver) && !random.draw_boolean(loss_probability)) {
    for (int copy_count = random.draw_boolean(loss_probability) ? 2 : 1; copy_count > 0; --copy_count) {
      const auto delay = static_cast<Duration>(random.draw_below(1 + (max_delay >> random.draw_below(8))));
      packets_.emplace(now + machines[sender].link_delay + delay, Packet{sender, receiver, message});
    }
  }
}

void SimulatedLaunch::check_commit(const Configuration& configuration) {
  const auto [entry, is_new] = commits_.try_emplace(configuration.version, configuration);
  if (!is_new) {
    if (encode_value(entry->second) != encode_value(configuration))
      throw ControlViolation("two configurations have version {}", configuration.version);
    return;
  }
  check_invariants(configuration);
  if (entry != commits_.begin()) check_successor(std::prev(entry)->second, configuration);
  if (std::next(entry) != commits_.end()) check_successor(configuration, std::next(entry)->second);
  latest_ = commits_.rbegin()->second;
  std::erase_if(open_proposals_, [&](const Configuration& proposal) { return proposal.version <= latest_.version; });
}

void SimulatedLaunch::check_successor(const Configuration& earlier, const Configuration& later) const {
  for (NodeIndex index = 0; index < earlier.nodes.size(); ++index) {
    const bool is_kept = index < later.nodes.size() && later.nodes[index].number == earlier.nodes[index].number &&
                         later.nodes[index].machine == earlier.nodes[index].machine;
    if (is_kept || (index < later.nodes.size() && later.nodes[index].number > earlier.version)) continue;
    throw ControlViolation("version {} undoes the assignment of {} in version {}", later.version,
                           earlier.get_spec(setup, index).name, earlier.version);
  }
}

void SimulatedLaunch::check_invariants(const Configuration& configuration) const {
  if (configuration.unrecovered_replicas.size() > 1)
    throw ControlViolation("version {} has abandoned two disks", configuration.version);
  std::map<std::pair<SessionPath, std::uint32_t>, int> host_counts;
  for (NodeIndex index = 0; index < configuration.nodes.size(); ++index) {
    const MachineIndex machine = configuration.nodes[index].machine;
    const bool is_owner = machine != kNoMachine && configuration.find_move_to(index) == nullptr;
    for (const SessionAssignment session : configuration.get_spec(setup, index).sessions) {
      const bool has_departed = std::ranges::count(configuration.nodes[index].departed_sessions, session) > 0;
      host_counts[{session.path, session.strategy_index}] += is_owner && !has_departed ? 1 : 0;
    }
    if (index < kGroupSize && configuration.nodes[get_peers(index)[0]].machine == machine)
      throw ControlViolation("version {} has two replicas on machine {}", configuration.version, machine);
  }
  for (const auto& [session, count] : host_counts) {
    if (count != 1)
      throw ControlViolation("version {} gives strategy {} {} hosts", configuration.version, session.second, count);
  }
}

std::vector<MachineIndex> SimulatedLaunch::list_excluded_machines() const {
  std::vector<MachineIndex> indices;
  for (MachineIndex machine = 0; machine < latest_.machines.size(); ++machine) {
    if (latest_.machines[machine].exclusion != Exclusion::kNone) indices.push_back(machine);
  }
  return indices;
}

bool SimulatedLaunch::is_node_ready(NodeIndex index) const {
  const std::map<NodeIndex, NodeHealth>& nodes = machines[latest_.nodes[index].machine].nodes;
  return nodes.contains(index) && nodes.at(index).assignment == latest_.nodes[index].number &&
         nodes.at(index).state == NodeState::kReady;
}

bool SimulatedLaunch::are_all_nodes_ready() const {
  for (NodeIndex index = 0; index < latest_.nodes.size(); ++index) {
    if (latest_.nodes[index].machine != kNoMachine && !is_node_ready(index)) return false;
  }
  return true;
}

bool SimulatedLaunch::has_proposal_without_quorum(const std::function<bool(MachineIndex)>& is_member) const {
  return std::ranges::any_of(open_proposals_,
                             [&](const Configuration& proposal) { return !proposal.is_quorum(is_member); });
}

std::size_t SimulatedLaunch::count_controllers() const {
  return std::ranges::count_if(
      machines, [](const SimulatedMachine& machine) { return machine.peer && machine.peer->is_controller(); });
}

}  // namespace lomond
