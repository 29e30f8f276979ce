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
  inbox.clear();
}

void SimulatedMachine::run_step(Duration elapsed) {
  if (!peer) inbox.clear();
  if (!peer || launch_.now < paused_until) return;
  peer->advance_time(static_cast<Duration>(clock_rate * static_cast<double>(elapsed)));
  for (const auto& [sender, message] : std::exchange(inbox, {})) peer->handle_message(sender, message);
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

// Hosts use every replica, the coordinator and every engine. A replica becomes ready while it reaches both peers.
MachineHealth SimulatedMachine::get_health() {
  const Configuration& configuration = peer->get_configuration();
  MachineHealth health{
      .load = load, .tape_time = tape_time, .has_tape = has_tape, .saved_placement_version = stored.version};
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
      for (std::uint32_t index = 0; index < 4; ++index) host.sessions.push_back({path, 4 * worker + index});
    }
  }
  while (machines.size() < setup.machines.size()) machines.emplace_back(*this, machines.size());
  start_launch();
}

bool SimulatedLaunch::start_launch(std::span<const std::string> abandoned_disks) {
  PlacementSurvey survey{output_directory};
  for (const SimulatedMachine& machine : machines)
    survey.answers.push_back(machine.peer || latest_.version == 0 ? std::optional(machine.stored) : std::nullopt);
  LaunchRequest request{survey.find_last_number() + 1, {}, planned_machines_, survey.find_latest_launch().placement};
  request.abandoned_replicas = find_abandoned_replicas(setup, request.stored, abandoned_disks);
  if (!survey.list_missing_replicas(request.abandoned_replicas).empty()) return false;

  packets_.clear();
  commits_.clear();
  request.incarnations.resize(machines.size());
  for (MachineIndex index = 0; index < machines.size(); ++index) {
    if (!survey.answers[index]) continue;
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
    for (const auto& [path, strategy_index] : configuration.get_spec(setup, index).sessions)
      host_counts[{path, strategy_index}] += machine == kNoMachine ? 0 : 1;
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
  for (MachineIndex machine = 0; machine < machines.size(); ++machine) {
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

std::size_t SimulatedLaunch::count_controllers() const {
  return std::ranges::count_if(
      machines, [](const SimulatedMachine& machine) { return machine.peer && machine.peer->is_controller(); });
}

}  // namespace lomond
