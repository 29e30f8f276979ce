#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

ConfigurationDraft::ConfigurationDraft(const LaunchSetup& setup, const ClusterView& view, const Configuration& current)
    : Configuration(current), setup(setup), view(view) {
  ++version;
}

const NodeHealth& ConfigurationDraft::get_health(NodeIndex index) const {
  static const NodeHealth kUnknown;
  if (nodes[index].machine == kNoMachine) return kUnknown;
  for (const NodeHealth& health : view.machines[nodes[index].machine].health.nodes) {
    if (health.index == index && health.assignment == nodes[index].number) return health;
  }
  return kUnknown;
}

std::vector<NodeIndex> ConfigurationDraft::list_stateless_nodes(MachineIndex machine) const {
  std::vector<NodeIndex> indices;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (nodes[index].machine == machine && !is_replica(index)) indices.push_back(index);
  }
  return indices;
}

std::vector<bool> ConfigurationDraft::list_unavailable_machines(Exclusion max_exclusion) const {
  std::vector<bool> is_unavailable(machines.size());
  for (MachineIndex machine = 0; machine < machines.size(); ++machine)
    is_unavailable[machine] = machines[machine].exclusion > max_exclusion || !view.is_responsive(machine);
  return is_unavailable;
}

std::vector<double> ConfigurationDraft::list_machine_loads() const {
  std::vector<double> loads(machines.size());
  double total_load = 0;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const NodeSpec& spec = get_spec(index);
    if (nodes[index].machine == kNoMachine || (spec.role == Role::kHost && is_done(index))) continue;
    loads[nodes[index].machine] += spec.load;
    total_load += spec.load;
  }
  for (const NodeIndex replica : unrecovered_replicas) {
    if (nodes[replica].machine != kNoMachine)
      loads[nodes[replica].machine] += total_load / static_cast<double>(machines.size());
  }
  return loads;
}

bool ConfigurationDraft::can_leave_as_planned(NodeIndex index) const {
  const MachineIndex machine = nodes[index].machine;
  const NodeSpec& spec = get_spec(index);
  if (machine == kNoMachine || !view.is_responsive(machine) || get_health(index).has_failed()) return false;
  if (machines[machine].exclusion != Exclusion::kLeaving)
    return is_replica(index) && get_health(index).state == NodeState::kReady;
  return spec.role != Role::kHost || !has_dependent_steps(spec.path) || get_health(index).is_done;
}

bool ConfigurationDraft::is_stored_by_voters(AssignmentNumber min_version) const {
  return is_quorum(
      [&](MachineIndex voter) { return view.machines[voter].health.saved_placement_version >= min_version; });
}

MachineIndex ConfigurationDraft::find_replacement(NodeIndex index) const {
  const MachineIndex machine = nodes[index].machine;
  const bool is_leaving = machine != kNoMachine && machines[machine].exclusion == Exclusion::kLeaving;
  return is_leaving ? machines[machine].replacement : kNoMachine;
}

void ConfigurationDraft::assign_node(NodeIndex index, MachineIndex machine) {
  nodes[index].is_planned = machine != nodes[index].machine && can_leave_as_planned(index);
  nodes[index].machine = machine;
  nodes[index].number = version;
  nodes[index].ports.reset();
}

NodeIndex ConfigurationDraft::find_first_node(Role role) const {
  return std::ranges::find(setup.topology, role, &NodeSpec::role) - setup.topology.begin();
}

MachineIndex ConfigurationDraft::find_first_machine(Role role, MachineIndex default_machine) const {
  const auto machine =
      std::ranges::find_if(setup.machines, [&](const MachineSpec& spec) { return spec.has_role(role); });
  return machine == setup.machines.end() ? default_machine
                                         : static_cast<MachineIndex>(machine - setup.machines.begin());
}

NodeIndex ConfigurationDraft::add_node(NodeSpec spec, MachineIndex machine) {
  const NodeIndex index = nodes.size();
  spec.role_index = index - find_first_node(spec.role);
  spec.name = fmt::format("{}-{}", get_name(spec.role), spec.role_index);
  added_nodes.push_back(std::move(spec));
  nodes.emplace_back();
  assign_node(index, machine);
  return index;
}

NodeIndex ConfigurationDraft::add_host(NodeIndex origin, const std::vector<SessionAssignment>& sessions,
                                       MachineIndex machine) {
  NodeSpec spec = get_spec(origin);
  spec.load *= static_cast<double>(sessions.size()) / static_cast<double>(spec.sessions.size());
  spec.sessions = sessions;
  spec.is_added_for_move = false;
  if (!spec.gateway_indices.empty() && setup.machines[machine].has_role(Role::kGateway)) {
    const NodeIndex gateway =
        add_node({.role = Role::kGateway, .live_host = nodes.size() + 1, .is_added_for_move = true}, machine);
    spec.gateway_indices = {get_spec(gateway).role_index};
  }
  const NodeIndex index = add_node(std::move(spec), machine);
  nodes[index].is_planned = can_leave_as_planned(origin);
  nodes[index].failed_machines = nodes[origin].failed_machines;
  nodes[index].has_left_slow_machine = nodes[origin].has_left_slow_machine;
  return index;
}

void ConfigurationDraft::add_missing_publisher(MachineIndex machine) {
  const auto is_publisher = [&](NodeIndex index) { return get_spec(index).role == Role::kPublisher; };
  if (find_first_node(Role::kPublisher) < setup.topology.size() && nodes.size() < kMaxNodeCount &&
      std::ranges::none_of(list_stateless_nodes(machine), is_publisher))
    add_node({.role = Role::kPublisher, .is_added_for_move = true}, machine);
}

void ConfigurationDraft::end_host(NodeIndex host) {
  assign_node(host, kNoMachine);
  const NodeIndex first_gateway = find_first_node(Role::kGateway);
  for (const std::uint32_t gateway_index : get_spec(host).gateway_indices) {
    bool is_used = false;
    for (NodeIndex other = 0; other < nodes.size(); ++other)
      is_used |=
          nodes[other].machine != kNoMachine && std::ranges::count(get_spec(other).gateway_indices, gateway_index) > 0;
    if (!is_used) assign_node(first_gateway + gateway_index, kNoMachine);
  }
}

void ConfigurationDraft::end_move(NodeIndex successor) {
  const SessionMove move = *find_move_to(successor);
  std::erase_if(moves, [&](const SessionMove& other) { return other.successor == successor; });
  const std::vector<SessionAssignment>& sessions = get_spec(successor).sessions;
  if (move.phase != MovePhase::kReleasing) {
    nodes[successor].departed_sessions = sessions;
    return end_host(successor);
  }
  counters.sessions_handed_over += sessions.size();
  std::ranges::copy(sessions, std::back_inserter(nodes[move.source].departed_sessions));
  if (list_sessions(move.source).empty()) end_host(move.source);
}

void ConfigurationDraft::end_moves_of(NodeIndex index) {
  for (const SessionMove& move : std::vector(moves)) {
    if (move.source == index || move.successor == index) end_move(move.successor);
  }
}

void ConfigurationDraft::exclude_machine(MachineIndex machine, Exclusion exclusion, std::string_view reason) {
  if (exclusion <= machines[machine].exclusion) return;
  const Exclusion previous = std::exchange(machines[machine].exclusion, exclusion);
  if (exclusion == Exclusion::kLeaving)
    return add_incident(fmt::format("{} is leaving: {}", setup.machines[machine].name, reason));
  if (machines[machine].may_exit && std::ranges::count(nodes, machine, &NodeAssignment::machine) == 0) return;
  if (exclusion == Exclusion::kLost) ++counters.machines_lost;
  if (previous == Exclusion::kNone) ++counters.machines_excluded;
  add_incident(fmt::format("{} failed: {}", setup.machines[machine].name, reason));
}

void ConfigurationDraft::add_incident(std::string text, bool is_important) {
  if (incidents.size() < kMaxIncidentCount * (is_important ? 2 : 1))
    incidents.push_back({view.tape_time, std::move(text)});
}

void ConfigurationDraft::end_run(RunPhase final_phase, std::string reason) {
  if (phase != RunPhase::kRunning) return;
  phase = final_phase;
  failure = std::move(reason);
}

}  // namespace lomond
