// Assigns nodes to machines.
#pragma once

#include "cluster/placement/failure_domains.h"

namespace lomond {

inline constexpr std::string_view kPlacementFile = "placement.bin";

constexpr std::array<NodeIndex, 2> get_peers(NodeIndex replica) {
  const NodeIndex first = replica - replica % kGroupSize;
  return {first + (replica + 1) % kGroupSize, first + (replica + 2) % kGroupSize};
}

// Returns the load of each machine.
std::vector<double> sum_loads(const std::vector<NodeSpec>& topology, const std::vector<MachineIndex>& placement,
                              std::size_t machine_count);

// Gives each of `nodes` whose entry is kNoMachine the machine that may run it and then has the least load per core. It
// keeps a group's replicas on three machines, in as few common failure domains as possible, and a gateway or publisher
// with its live host. Spares take only nodes that no other machine can run. Throws Error if a node gets no machine.
void place_nodes(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                 std::vector<MachineIndex>& placement, std::vector<NodeIndex> nodes);

// Returns the machine to which a replica should move: one with the role `journal` and no replica of its group, if
// possible outside its peers' failure domains. If there is none and accepts_any_machine is set, returns one without
// that role, or else one that has only one peer.
std::optional<MachineIndex> find_replica_machine(const std::vector<MachineSpec>& machines,
                                                 const std::vector<bool>& is_excluded, const std::vector<double>& loads,
                                                 std::array<MachineIndex, 2> peer_machines, bool accepts_any_machine);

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
