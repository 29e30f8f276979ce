// What runs where. The controller commits each version to a majority of the voters before any machine acts on it.
#pragma once

#include "cluster/controller/state/control_timeouts.h"
#include "cluster/placement/placement.h"
#include "cluster/placement/suspension.h"
#include "journal/writer_epoch.h"

namespace lomond {

// A *launch* is one start or resumption of a run. Its assignments exceed those of all earlier launches.
using LaunchNumber = std::uint32_t;

inline constexpr AssignmentNumber kAssignmentsPerLaunch = 1 << 18;

constexpr AssignmentNumber get_first_assignment(LaunchNumber launch) { return launch * kAssignmentsPerLaunch; }
constexpr LaunchNumber get_launch_number(AssignmentNumber assignment) { return assignment / kAssignmentsPerLaunch; }

inline constexpr std::size_t kServiceCount = 3;
using NodePorts = std::array<std::uint16_t, kServiceCount>;

// Random, and new whenever a machine joins a launch without memory of it. 0 if it has never joined.
using MachineIncarnation = std::uint64_t;

// The groups in which a run's streams start.
struct StreamLayout {
  std::uint32_t sequencer_group_count = 0;  // The sequencer and the coordinator write to the first groups.
  std::vector<std::array<std::uint32_t, kSessionPathNames.size()>> first_groups;  // By strategy and path.
  bool is_recomputable = true;  // All records follow from the tape and the seed.
};

// What is constant during a launch, except that machines are appended.
struct LaunchSetup {
  std::vector<MachineSpec> machines;
  std::vector<NodeSpec> topology;
  ControlTimeouts timeouts;
  bool is_local = false;
  std::optional<StreamLayout> streams;  // Without it, no group is rebuilt.
  bool has_virtual_clock = true;        // Only then can a session pause without changing its results.
  bool has_multicast_feed = false;
  ControlSettings settings;

  bool can_recompute() const { return streams && streams->is_recomputable; }
  // Between a machine's periodic messages to the launcher.
  Duration get_progress_interval() const {
    return std::max(settings.launcher_poll_interval, std::ssize(machines) * settings.progress_interval_per_machine);
  }

  // Returns whether two replicas on these machines are no quorum.
  bool are_colocated(MachineIndex first, MachineIndex second) const {
    return !is_local && is_same_machine(machines, first, second);
  }
};

inline std::size_t count_replicas(const LaunchSetup& setup) {
  const auto is_replica = [](const NodeSpec& node) { return node.role == Role::kJournal; };
  return std::ranges::partition_point(setup.topology, is_replica) - setup.topology.begin();
}

// Why a machine gets no further nodes.
enum class Exclusion : std::uint8_t {
  kNone,
  kFaulty,   // A node kept failing there. The others stay.
  kSlow,     // It hands its sessions over. Its replicas stay, and so do replays that are nearly done.
  kLeaving,  // It hands everything over.
  kCutOff,   // It cannot reach a machine that stays. Its replicas stay.
  kSilent,   // A replica stays if its group needs that disk.
  kLost,
};

struct MachineEntry {
  MachineIncarnation incarnation = 0;
  Exclusion exclusion = Exclusion::kNone;
  bool is_removed = false;                // From the launcher's cluster file.
  bool may_exit = false;                  // It is leaving, and has nothing left that another machine could take.
  MachineIndex replacement = kNoMachine;  // It is leaving, and this machine takes all of its nodes that it can.
};

struct AddedMachine {
  MachineSpec spec;
  Endpoint agent;
};

// The machines to which a replica may move. It returns to the first value once the replica is ready.
enum class ReplicaScope : std::uint8_t {
  kJournalMachines,
  kSeparateMachines,  // Of any role, because a new group cannot start without its third replica.
  kAllMachines,       // Also a peer's, because the operator has abandoned its disk.
};

struct NodeAssignment {
  MachineIndex machine = kNoMachine;  // kNoMachine if the node has ended, or if other hosts have its sessions.
  AssignmentNumber number = 0;        // The version that made this assignment.
  std::optional<NodePorts> ports;     // The machine chooses them, and starts the node once they are committed.
  ReplicaScope scope = ReplicaScope::kJournalMachines;
  std::vector<MachineIndex> failed_machines;  // It does not return to these.
  bool has_left_slow_machine = false;         // It does so once, because the node itself could be the cause.
  bool has_served = false;            // Of a replica: it has been ready in this launch, so its group may have commits.
  bool accepts_lost_commits = false;  // Of a replica: it recovers even if its peers may lack some.
  AssignmentNumber move_number = 0;   // Of a replica: under this assignment, it uses no directory that it finds.
  std::vector<SessionAssignment> departed_sessions;  // Of a host: it has handed them over, or never got them.
  AssignmentNumber rebuild_version = 0;  // It kept running when this version rebuilt a group that it may write to.
  bool is_planned = false;  // The assignment has interrupted no session and follows no failure, so it is no restart.

  // Its writers confirm their commits, but the streams that it has sealed have none.
  bool may_lack_seals() const { return rebuild_version > number; }
};

enum class MovePhase : std::uint8_t {
  kFollowing,  // The successor replays the streams, while the source continues them.
  kPausing,    // The source commits what it has and waits, until the successor has reproduced exactly that.
  kReleasing,  // The source ends its workers. The move can no longer be cancelled.
};

// A move that nothing forces. It concerns all sessions of the host `successor`, which is added for it.
struct SessionMove {
  NodeIndex source = 0;
  NodeIndex successor = 0;
  MovePhase phase = MovePhase::kFollowing;
  AssignmentNumber phase_version = 0;  // The version that began the phase.
};

// What a host does with one of its sessions.
enum class SessionMode : std::uint8_t {
  kRun,
  kPause,
  kFollow,
  kVerify,  // As kFollow, and it reports how many records it has reproduced.
  kAbsent,
};

// With kSuspended, every strategy has finished except the suspended ones.
enum class RunPhase : std::uint8_t { kRunning, kFinished, kStopped, kFailed, kRejected, kSuspended };

struct ControlCounters {
  std::uint64_t machines_lost = 0;
  std::uint64_t machines_excluded = 0;
  std::uint64_t node_failovers = 0;
  std::uint64_t sessions_moved = 0;
  std::uint64_t sessions_handed_over = 0;
  std::uint64_t controller_changes = 0;
};

// A session has run beside a replica of a group other than its first, so its stream may have an extent there.
struct GroupVisit {
  std::uint32_t strategy_index = 0;
  SessionPath path = SessionPath::kLive;
  std::uint32_t group_index = 0;

  auto operator<=>(const GroupVisit&) const = default;
};

// Hosts with assignments below `version` may report a seal that is lost, or that follows from lost commits.
struct SessionRebuild {
  SessionAssignment session;
  AssignmentNumber version = 0;  // The last that rebuilt a group which the session may have used.
};

struct Configuration {
  static constexpr std::size_t kMaxIncidentCount = 256;

  AssignmentNumber version = 0;
  RunPhase phase = RunPhase::kRunning;
  std::string failure;                      // With kFailed, and with kRejected, whose cause is the user's input.
  std::vector<MachineIndex> voters;         // In the order in which they become the controller.
  std::vector<MachineIndex> former_voters;  // While the voters change, each quorum includes a majority of these too.
  std::vector<MachineEntry> machines;
  std::vector<AddedMachine> added_machines;  // The last of `machines`.
  std::uint32_t membership_change_count = 0;
  int overload_factor = 1;            // Of every machine's ControlTimeouts.
  std::vector<NodeAssignment> nodes;  // Those of the topology, and then added_nodes.
  std::vector<NodeSpec> added_nodes;
  std::vector<SessionMove> moves;
  std::vector<SessionAssignment> pinned_sessions;  // A successor did not reproduce them, so they move only by force.
  std::vector<NodeIndex> unrecovered_replicas;     // Moved to another disk, and not ready since.
  AssignmentNumber placement_version = 0;          // The last version that changed get_placement or the voters.
  bool is_tape_journalled = false;
  std::vector<Annotation> incidents;  // See ConfigurationDraft::add_incident.
  ControlCounters counters;
  std::vector<Suspension> suspensions;
  std::vector<GroupVisit> visited_groups;     // Sorted. Only with LaunchSetup::streams.
  std::vector<std::uint32_t> rebuilt_groups;  // Their streams may have lost commits.
  std::vector<SessionRebuild> session_rebuilds;
  AssignmentNumber last_rebuild_version = 0;  // Also of earlier launches.

  const NodeSpec& get_spec(const LaunchSetup& setup, NodeIndex index) const {
    return index < setup.topology.size() ? setup.topology[index] : added_nodes.at(index - setup.topology.size());
  }

  const SessionMove* find_move_to(NodeIndex successor) const {
    const auto move = std::ranges::find(moves, successor, &SessionMove::successor);
    return move == moves.end() ? nullptr : &*move;
  }

  // Returns the host's sessions, except departed ones.
  std::vector<SessionAssignment> list_sessions(const LaunchSetup& setup, NodeIndex host) const;
  // In the order of the host's NodeSpec::sessions.
  std::vector<SessionMode> list_session_modes(const LaunchSetup& setup, NodeIndex host) const;
  // By machine: the others of the journal group to which its sessions write, or none if it has no replica.
  std::vector<std::vector<MachineIndex>> list_peer_machines(const LaunchSetup& setup) const;
  // Returns whether the coordinator must wait for the node.
  bool is_window_holder(const LaunchSetup& setup, NodeIndex index) const;
  // Returns whether the machines that satisfy is_member can elect a controller, or commit this configuration.
  bool is_quorum(const std::function<bool(MachineIndex)>& is_member) const;
  // Makes `specs`, which has at least the machines of the launch's start, match `machines`.
  void update_machine_specs(std::vector<MachineSpec>& specs) const;

  StoredPlacement get_placement(const LaunchSetup& setup) const {
    StoredPlacement placement{.unrecovered_replicas = unrecovered_replicas};
    for (NodeIndex index = 0; index < count_replicas(setup); ++index)
      placement.machines.push_back(nodes[index].machine);
    return placement;
  }
};

}  // namespace lomond
