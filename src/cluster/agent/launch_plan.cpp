#include "cluster/agent/launch_plan.h"

#include <limits>

namespace lomond {

void LaunchPlan::update_machines(const Configuration& configuration) {
  configuration.update_machine_specs(setup.machines);
  setup.timeouts.overload_factor = configuration.overload_factor;
  agents.resize(configuration.machines.size() - configuration.added_machines.size());
  std::ranges::transform(configuration.added_machines, std::back_inserter(agents), &AddedMachine::agent);
}

std::vector<double> LaunchPlan::sum_planned_loads() const {
  std::vector<double> loads = sum_loads(setup.topology, planned_machines, setup.machines.size());
  for (MachineIndex machine = 0; machine < loads.size(); ++machine) {
    const MachineSpec& spec = setup.machines[machine];
    loads[machine] += spec.is_absent ? std::numeric_limits<double>::infinity() : spec.other_load;
  }
  return loads;
}

NodeAddress LaunchPlan::get_address(const NodeAssignment& node) const {
  NodeAddress address;
  for (std::size_t service = 0; service < kServiceCount && node.machine != kNoMachine; ++service)
    address[service] = {agents[node.machine].address, node.ports.value_or(NodePorts{})[service]};
  return address;
}

std::optional<NodeIndex> LaunchPlan::find_node(const Configuration& configuration, Endpoint endpoint) const {
  for (NodeIndex index = 0; index < configuration.nodes.size() && endpoint.port != 0; ++index) {
    if (std::ranges::count(get_address(configuration.nodes[index]), endpoint) > 0) return index;
  }
  return std::nullopt;
}

}  // namespace lomond
