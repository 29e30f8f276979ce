#include "cluster/controller/configuration_draft.h"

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

std::vector<SessionAssignment> ConfigurationDraft::list_sessions(NodeIndex host) const {
  std::vector<SessionAssignment> sessions = get_spec(host).sessions;
  for (const SessionAssignment session : nodes[host].departed_sessions) std::erase(sessions, session);
  return sessions;
}

std::vector<bool> ConfigurationDraft::list_unavailable_machines(Exclusion max_exclusion) const {
  std::vector<bool> is_unavailable(machines.size());
  for (MachineIndex machine = 0; machine < machines.size(); ++machine)
    is_unavailable[machine] = machines[machine].exclusion > max_exclusion || !view.is_responsive(machine);
  return is_unavailable;
}

std::vector<NodeSpec> ConfigurationDraft::list_specs() const {
  std::vector<NodeSpec> specs = setup.topology;
  specs.insert(specs.end(), added_nodes.begin(), added_nodes.end());
  return specs;
}

std::vector<MachineIndex> ConfigurationDraft::list_node_machines() const {
  std::vector<MachineIndex> placement(nodes.size());
  std::ranges::transform(nodes, placement.begin(), &NodeAssignment::machine);
  return placement;
}

void ConfigurationDraft::assign_node(NodeIndex index, MachineIndex machine) {
  nodes[index].machine = machine;
  nodes[index].number = version;
  nodes[index].ports.reset();
}

NodeIndex ConfigurationDraft::add_node(NodeSpec spec, MachineIndex machine) {
  const NodeIndex index = nodes.size();
  spec.role_index = index - (std::ranges::find(setup.topology, spec.role, &NodeSpec::role) - setup.topology.begin());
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
  std::vector<std::uint32_t> local_gateways;
  for (const NodeIndex other : list_stateless_nodes(machine)) {
    if (get_spec(other).role == Role::kGateway) local_gateways.push_back(get_spec(other).role_index);
  }
  if (spec.holds_window && !local_gateways.empty()) spec.gateway_indices = local_gateways;
  const NodeIndex index = add_node(std::move(spec), machine);
  nodes[index].failed_machines = nodes[origin].failed_machines;
  nodes[index].has_left_slow_machine = nodes[origin].has_left_slow_machine;
  return index;
}

void ConfigurationDraft::end_move(NodeIndex successor) {
  const SessionMove move = *find_move_to(successor);
  std::erase_if(moves, [&](const SessionMove& other) { return other.successor == successor; });
  const std::vector<SessionAssignment>& sessions = get_spec(successor).sessions;
  if (move.phase != MovePhase::kReleasing) {
    nodes[successor].departed_sessions = sessions;
    return assign_node(successor, kNoMachine);
  }
  counters.sessions_handed_over += sessions.size();
  std::ranges::copy(sessions, std::back_inserter(nodes[move.source].departed_sessions));
  if (list_sessions(move.source).empty()) assign_node(move.source, kNoMachine);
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

void ConfigurationDraft::add_incident(std::string text) {
  if (incidents.size() < kMaxIncidentCount) incidents.push_back({view.tape_time, std::move(text)});
}

void ConfigurationDraft::end_run(RunPhase final_phase, std::string reason) {
  if (phase != RunPhase::kRunning) return;
  phase = final_phase;
  failure = std::move(reason);
}

}  // namespace lomond
