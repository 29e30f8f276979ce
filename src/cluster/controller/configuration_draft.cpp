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

std::vector<bool> ConfigurationDraft::list_unavailable_machines(Exclusion max_exclusion) const {
  std::vector<bool> is_unavailable(machines.size());
  for (MachineIndex machine = 0; machine < machines.size(); ++machine)
    is_unavailable[machine] = machines[machine].exclusion > max_exclusion || !view.is_responsive(machine);
  return is_unavailable;
}

std::vector<NodeSpec> ConfigurationDraft::list_specs() const {
  std::vector<NodeSpec> specs = setup.topology;
  specs.insert(specs.end(), added_hosts.begin(), added_hosts.end());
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

void ConfigurationDraft::exclude_machine(MachineIndex machine, Exclusion exclusion, std::string_view reason) {
  if (exclusion <= machines[machine].exclusion) return;
  if (exclusion == Exclusion::kLost) ++counters.machines_lost;
  if (std::exchange(machines[machine].exclusion, exclusion) == Exclusion::kNone) ++counters.machines_excluded;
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
