// What a later launch must know of the earlier ones: placement.bin, launch.bin, served-replicas/ and a machine's
// joined.bin.
#pragma once

#include "cluster/controller/placement_query.h"

namespace lomond {

StoredLaunch read_launch_files(const Path& run_directory, const std::vector<MachineSpec>& machines,
                               std::size_t replica_count);
void write_launch_files(const Path& run_directory, const LaunchSetup& setup, const Configuration& configuration);

// The latest launch that this machine has joined, or 0.
LaunchNumber read_joined_launch(const Path& run_directory);
void write_joined_launch(const Path& run_directory, LaunchNumber number);

// Stores, outside the journal's directory, that the replica's group may have commits. It then never starts as a new
// one.
void record_served_replica(const Path& run_directory, const std::string& replica_name);
bool has_replica_served(const Path& run_directory, const std::string& replica_name);

Path get_replica_directory(const Path& run_directory, NodeIndex replica);
// Omits what it cannot read.
std::vector<StoredReplica> list_stored_replicas(const Path& run_directory);
// Returns nullopt unless the directory is a copy that another machine has handed over.
std::optional<ReplicaOrigin> read_replica_origin(const Path& replica_directory);
void write_replica_origin(const Path& replica_directory, const ReplicaOrigin& origin);
// Call it before a replica starts on the directory, which then is no copy any more.
void remove_replica_origin(const Path& replica_directory);

}  // namespace lomond
