#include "cluster/placement.h"

namespace lomond {
namespace {

std::size_t estimate_load(const NodeSpec& node) { return 4 + node.sessions.size(); }

// Journal nodes come first, so a group's replicas have consecutive indices.
bool has_replica_of_group(const std::vector<MachineIndex>& placement, NodeIndex replica, MachineIndex machine) {
  return std::ranges::count(std::span(placement).subspan(replica - replica % 3, 3), machine) > 0;
}

}  // namespace

std::vector<NodeIndex> place_nodes(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                                   const std::vector<bool>& is_lost, std::vector<MachineIndex>& placement) {
  placement.resize(topology.size(), kNoMachine);
  std::vector<std::size_t> loads(machines.size());
  std::vector<NodeIndex> nodes;
  for (NodeIndex index = 0; index < topology.size(); ++index) {
    if (placement[index] == kNoMachine || is_lost[placement[index]]) {
      nodes.push_back(index);
    } else {
      loads[placement[index]] += estimate_load(topology[index]);
    }
  }
  for (const NodeIndex index : nodes) {
    const NodeSpec& node = topology[index];
    const bool prefer_spare = placement[index] != kNoMachine;
    std::optional<std::tuple<bool, std::size_t, MachineIndex>> best;
    for (MachineIndex machine = 0; machine < machines.size(); ++machine) {
      if (is_lost[machine] || std::ranges::count(machines[machine].roles, node.role) == 0) continue;
      if (node.role == Role::kJournal && has_replica_of_group(placement, index, machine)) continue;
      const std::tuple rank{machines[machine].is_spare != prefer_spare, loads[machine], machine};
      if (!best || rank < *best) best = rank;
    }
    if (!best) {
      throw Error("no reachable machine can run {}{}; check the roles, that `lomond node` runs, and the secret",
                  node.name, node.role == Role::kJournal ? " (each replica of a group needs its own machine)" : "");
    }
    placement[index] = std::get<2>(*best);
    loads[placement[index]] += estimate_load(node);
  }
  return nodes;
}

}  // namespace lomond
