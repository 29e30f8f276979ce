// Checks the disks on which a group depends once its third is given up.
#pragma once

#include <set>

#include "cluster/controller/state/configuration.h"
#include "journal/directory/journal_directory.h"

namespace lomond {

// If it is set, it replaces the reading of a replica's files, as in the simulation. Any thread may call it.
using ReplicaFileVerification = std::function<journal::FileVerification(NodeIndex replica)>;

// Reads all files of the peers of abandoned_replicas, and changes none. Returns the peers whose directories are
// unreadable, damaged or unrecovered, so that an abandoned disk could have the only copy of a commit. Throws InputError
// instead if the run cannot recompute that.
std::set<NodeIndex> check_remaining_disks(const RunArchive& archive, const LaunchSetup& setup,
                                          const StoredPlacement& placement,
                                          const std::set<NodeIndex>& abandoned_replicas,
                                          const ReplicaFileVerification& check_files = {});

// Returns whether both peers of `replica` are intact, on two machines, and as one orderly stop left them. They then
// have every commit, so abandoning its disk needs no consent. Reads all their files.
bool are_peers_complete(const RunArchive& archive, const LaunchSetup& setup, const StoredPlacement& placement,
                        NodeIndex replica, const ReplicaFileVerification& check_files = {});

// For a local run: returns the replicas whose directories are unreadable, and whose peers are complete.
std::set<NodeIndex> find_replaceable_directories(const RunArchive& archive, const LaunchSetup& setup,
                                                 const StoredPlacement& placement);

}  // namespace lomond
