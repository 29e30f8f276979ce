// The configuration with which `lomond run` starts or resumes a run.
#pragma once

#include <set>

#include "cluster/controller/state/configuration.h"

namespace lomond {

struct LaunchRequest {
  LaunchNumber launch = 0;
  std::vector<MachineIncarnation> incarnations;  // By machine; 0 for one that has not joined.
  std::vector<MachineIndex> planned_machines;    // By node.
  std::optional<StoredPlacement> stored;         // Absent if the run has no journal yet.
  std::set<NodeIndex> abandoned_replicas;
  bool is_tape_journalled = false;             // If so, the sequencer needs no machine.
  std::set<MachineIndex> unwritable_machines;  // They have joined, but could not store the launch's number.
  std::set<NodeIndex> damaged_replicas;        // Peers of abandoned ones that may lack commits.
  AssignmentNumber last_rebuild_version = 0;   // Of earlier launches.
  std::set<NodeIndex> adopted_replicas;        // `stored` has the machines of their copies.
  std::vector<MachineIndex> missing_voters;    // See PlacementQuery::list_missing_voters.
};

// disk_names holds the values of --abandon-disk. The result includes the replicas whose machines have left the cluster
// file. Throws InputError if a name is unknown, or if a group would be left with one disk and cannot be rebuilt.
std::set<NodeIndex> find_abandoned_replicas(const LaunchSetup& setup, const std::optional<StoredPlacement>& stored,
                                            std::span<const std::string> disk_names);

// Says why a launch cannot start without the machines of missing_replicas, which is not empty, and what helps.
std::string explain_missing_replicas(const LaunchSetup& setup, const LaunchRequest& request,
                                     const std::vector<NodeIndex>& missing_replicas);

// Says that missing_voters, which is not empty, may have continued the run.
std::string explain_missing_voters(const std::vector<MachineSpec>& machines,
                                   const std::vector<MachineIndex>& missing_voters);

// Throws Error if the machines that have joined cannot run it.
Configuration plan_first_configuration(const LaunchSetup& setup, const LaunchRequest& request);

}  // namespace lomond
