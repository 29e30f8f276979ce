// Decides when a replica may leave its disk, and restores each group's third copy.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

// Returns whether the replica is ready, on a machine and a disk that answer.
bool is_replica_serving(const ConfigurationDraft& draft, NodeIndex replica);
// Returns whether the replica is copying from its peers. Until it has, the last records can have a single copy.
bool is_replica_recovering(const ConfigurationDraft& draft, NodeIndex replica);

std::optional<MachineIndex> find_replica_target(const ConfigurationDraft& draft, NodeIndex replica);
// Abandons the replica's disk. Each of its commits is then only certain to be on one of the two peers.
void move_replica(ConfigurationDraft& draft, NodeIndex replica, MachineIndex target);
// For a replica that has just moved: it starts empty, and recovers even if its peers may lack commits.
void accept_lost_commits(ConfigurationDraft& draft, NodeIndex replica);
// Calls move_replica if there is a target and both peers are ready, or the group is new. Returns whether it did.
bool try_moving_replica(ConfigurationDraft& draft, NodeIndex replica);
// For a replica that has moved and not recovered, returns the machine of a peer that has not flushed the placement, or
// after a rebuild a voter, unless most voters have. The replica must not start until there is none, because launches
// and readers learn of the move from those machines.
std::optional<MachineIndex> find_machine_without_placement(const ConfigurationDraft& draft, NodeIndex index);

// Returns whether the run must wait for a rebuild of the replica's group, none of whose machines answers.
bool is_group_unreachable(const ConfigurationDraft& draft, NodeIndex replica);

class ReplicaPolicy {
 public:
  // Ends the run if a group can neither commit nor be repaired without an operator.
  void repair_groups(ConfigurationDraft& draft);

 private:
  void check_peers(ConfigurationDraft& draft, NodeIndex failed_replica);
  void check_blocked_peers(ConfigurationDraft& draft, NodeIndex failed_replica);
  void check_quorum(ConfigurationDraft& draft, NodeIndex replica);
  void report_restored_copies(ConfigurationDraft& draft);

  ConditionTimer<NodeIndex> awaited_replicas_;
  ConditionTimer<NodeIndex> blocked_replicas_;
  ConditionTimer<MachineIndex> machines_without_placement_;
  AssignmentNumber visited_version_ = 0;  // Its draft has no further GroupVisit.
  Timestamp loss_time_ = kNever;          // When the first machine fell silent whose replica has no full copy again.
};

}  // namespace lomond
