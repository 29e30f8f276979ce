// Decides from the machines' answers which placement of the replicas is the latest. It does no I/O.
#pragma once

#include <set>

#include "cluster/controller/state/configuration.h"

namespace lomond {

// The machine that had a replica at the end of a launch, before it handed the files over.
struct ReplicaOrigin {
  std::string machine_name;
  LaunchNumber launch = 0;

  bool operator==(const ReplicaOrigin&) const = default;
};

struct StoredReplica {
  NodeIndex index = 0;
  std::optional<ReplicaOrigin> origin;  // Set if it is such a copy.
};

// What an output directory or a machine has stored of the run's launches.
struct StoredLaunch {
  AssignmentNumber version = 0;  // Of the configuration that made `placement`; 0 if there is no launch.bin.
  std::optional<StoredPlacement> placement;
  LaunchNumber last_number = 0;         // From a machine: the latest launch that it has joined.
  LaunchNumber last_closed_number = 0;  // Likewise, the latest that a command has ended since the machine started.
  bool has_run_files = true;     // False if the machine has lost or deleted the files that it got when it joined.
  bool is_number_stored = true;  // False if last_number is only in the machine's memory.
  std::vector<StoredReplica> replicas;  // Those that have a directory there.
  AssignmentNumber last_rebuild_version = 0;
  // Those that could rebuild a group after `version`, so none once the launch has ended. kNoMachine stands for one that
  // has left the cluster file.
  std::vector<MachineIndex> voters;
};

// Returns the fields that an output directory or a machine stores for `configuration`.
StoredLaunch make_stored_launch(const LaunchSetup& setup, const Configuration& configuration);

// Returns whether the machine has a replica, and the placement is not merely that of the previous launch.
// After a rebuild, every machine stores it, and while the voters change, the old and the new ones do.
bool must_store_placement(const LaunchSetup& setup, const Configuration& configuration, MachineIndex machine);

struct PlacementQuery {
  StoredLaunch own;                                  // Of the output directory.
  std::vector<std::optional<StoredLaunch>> answers;  // By machine.

  // The output directory's is older than the machines' if replicas moved while no launcher ran.
  const StoredLaunch& find_latest_launch() const;
  LaunchNumber find_last_number() const;
  // Returns the voters of the latest placement that have not answered with their files, or nothing if they are no
  // majority. Such a majority may have rebuilt a group since, whose former disks then have replaced records.
  // Voters that the operator has abandoned, or removed from the cluster file, count as present.
  std::vector<MachineIndex> list_missing_voters(const std::set<MachineIndex>& abandoned_machines = {}) const;
  // If `own` is the latest launch, makes it name the machines to which absent ones have handed
  // over their replicas, and returns those replicas. `machine_names` is by replica, as `own` was stored.
  std::set<NodeIndex> adopt_copies(const std::vector<std::string>& machine_names);
  // Returns the replicas of the latest placement whose machines have not answered, except abandoned ones. If there are
  // none, and no group has two abandoned ones, then no replica has started under a later placement.
  std::vector<NodeIndex> list_missing_replicas(const std::set<NodeIndex>& abandoned_replicas) const;
  // Returns a replica whose machine lacks the run's files, like that of its first peer. Their group may have lost
  // commits.
  std::optional<NodeIndex> find_deleted_quorum() const;
  // Returns whether the machines of most replicas have answered that they have the run's files. One of them has then
  // joined any later launch that did without the others.
  bool has_majority_with_files() const;
  // Returns whether a run whose records follow from the tape may start without the machines that have not answered.
  // is_relaunch says that this launcher has followed the last launch, which has lost its controller.
  bool can_abandon_missing_disks(bool is_relaunch) const;
  // Returns whether the machine of a replica of each group has answered that it has the run's files.
  bool has_survivors_with_files() const;
  // Returns a number above last_number that no launcher on the other side of a partition chooses.
  LaunchNumber choose_launch_number(LaunchNumber last_number, bool abandons_missing_disks) const;
  // Returns whether the machines of two replicas of each group have answered that they have the run's files.
  bool has_quorums_with_files() const;
};

}  // namespace lomond
