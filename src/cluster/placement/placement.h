// Assigns nodes to machines.
#pragma once

#include "cluster/placement/cluster_file.h"

namespace lomond {

using MachineIndex = std::uint32_t;
inline constexpr MachineIndex kNoMachine = UINT32_MAX;
// Journal nodes come first, so the replicas of group g have the indices 3g to 3g + 2.
inline constexpr NodeIndex kGroupSize = 3;
inline constexpr std::string_view kPlacementFile = "placement.bin";

constexpr std::array<NodeIndex, 2> get_peers(NodeIndex replica) {
  const NodeIndex first = replica - replica % kGroupSize;
  return {first + (replica + 1) % kGroupSize, first + (replica + 2) % kGroupSize};
}

// Returns whether both are one physical machine, so that two replicas on them are no quorum. kNoMachine is none.
bool is_same_machine(const std::vector<MachineSpec>& machines, MachineIndex first, MachineIndex second);

// Returns the load of each machine.
std::vector<double> sum_loads(const std::vector<NodeSpec>& topology, const std::vector<MachineIndex>& placement,
                              std::size_t machine_count);

// Gives each of `nodes` the machine that may run it and then has the least load per core. It keeps a group's replicas
// on three machines, and a gateway or publisher with its live host. Spares take only nodes that had a machine, or that
// no other machine can run. Returns the nodes that it placed; the others keep their entries.
std::vector<NodeIndex> assign_machines(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                                       const std::vector<bool>& is_excluded, std::vector<MachineIndex>& placement,
                                       std::vector<NodeIndex> nodes);

// Calls assign_machines for the nodes from first_index on whose entry is kNoMachine or a lost machine. Throws Error if
// one of them gets no machine.
std::vector<NodeIndex> place_nodes(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                                   const std::vector<bool>& is_lost, std::vector<MachineIndex>& placement,
                                   NodeIndex first_index = 0);

// Returns the machine to which a replica should move: one with the role `journal` and no replica of its group. If there
// is none and accepts_any_machine is set, returns one without that role, or else one that has only one peer.
std::optional<MachineIndex> find_replica_machine(const std::vector<NodeSpec>& topology,
                                                 const std::vector<MachineSpec>& machines,
                                                 const std::vector<bool>& is_excluded,
                                                 const std::vector<MachineIndex>& placement, NodeIndex replica,
                                                 bool accepts_any_machine);

// Where the replicas' disks are, for a resumed run and for readers.
struct StoredPlacement {
  std::vector<MachineIndex> machines;           // By replica; kNoMachine if the machine has left the cluster file.
  std::vector<NodeIndex> unrecovered_replicas;  // Moved to another disk, and not ready since.
};

void write_placement(const Path& run_directory, const std::vector<MachineSpec>& machines,
                     const StoredPlacement& placement);
// Returns nullopt if the run has no placement file.
std::optional<StoredPlacement> read_placement(const Path& run_directory, const std::vector<MachineSpec>& machines,
                                              std::size_t replica_count);
// Returns the name of each replica's machine, or nothing if the placement file is missing or unreadable.
std::vector<std::string> read_replica_machine_names(const Path& run_directory);

}  // namespace lomond
