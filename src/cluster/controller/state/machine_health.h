// What a machine tells the controller.
#pragma once

#include "cluster/controller/state/configuration.h"

namespace lomond {

enum class NodeState : std::uint8_t {
  kStarting,
  kReady,
  kFailed,    // Its supervisor has stopped restarting it at once.
  kRetrying,  // A replica has a process again after kFailed, and is not ready yet.
};

// From this progress on, a machine that is five times slower finishes a replay sooner than another can repeat it.
inline constexpr double kNearlyDoneProgress = 0.8;

enum class HandoverState : std::uint8_t {
  kNone,
  kCaughtUp,  // A follower has reproduced the stream up to its recent end.
  kPaused,    // The stream has all that the strategy has received.
  kEnded,     // The host runs no worker for it any more.
  kFailed,    // A follower has not reproduced the stream.
};

// Of a session whose mode is not kRun.
struct HandoverStatus {
  SessionAssignment session;
  HandoverState state = HandoverState::kNone;
  std::uint64_t record_count = 0;  // With kPaused, and with kCaughtUp in the mode kVerify.

  bool operator==(const HandoverStatus&) const = default;
};

struct NodeHealth {
  NodeIndex index = 0;
  AssignmentNumber assignment = 0;
  NodePorts ports{};
  NodeState state = NodeState::kStarting;
  bool is_nearly_done = false;
  bool is_done = false;
  std::string failure;  // With kFailed and kRetrying.
  bool is_input_error = false;
  Duration disk_wait = 0;
  std::vector<Suspension> suspensions;
  std::vector<HandoverStatus> handovers;

  bool has_failed() const { return state >= NodeState::kFailed; }
  bool operator==(const NodeHealth&) const = default;
};

// Packets between a process on `client` and the node `server` do not arrive. Either machine may report it.
struct BrokenLink {
  MachineIndex client = 0;
  NodeIndex server = 0;
  AssignmentNumber server_assignment = 0;

  auto operator<=>(const BrokenLink&) const = default;
};

struct MachineLoad {
  double idle_share = 1;
  double available_share = 1;     // Of its cores' time: what all runs have used or could have used.
  Duration probe_time = 1;        // The CPU time of a fixed computation.
  double packet_rate = 0;         // Per second, to and from other machines. A large packet counts several times.
  std::uint64_t memory_size = 0;  // Of the machine or its cgroup; 0 if it is unknown.
  std::uint64_t available_memory_size = 0;
  Duration event_delay = 0;  // The mean time for which an event waits for the machine's `lomond node`.

  std::uint64_t get_memory_reserve(const ControlSettings& settings) const {
    return static_cast<std::uint64_t>(settings.memory_reserve_share * static_cast<double>(memory_size));
  }
  bool is_memory_low(const ControlSettings& settings) const {
    return available_memory_size < get_memory_reserve(settings);
  }
};

// The recent cost of one slice to a `live` or `sim` session, times the share of the tape that it has left. Times are in
// seconds.
struct SessionLoad {
  SessionAssignment session;
  double step_count = 0;
  double cpu_time = 0;
  double active_time = 0;  // Its computation, and its waits for commits and for the gateway.
  double total_time = 0;   // Also its waits for the feed.
  double book_time = 0;    // The CPU time of its host's books.
  double wait_time = 0;    // The part of active_time that is no computation.
  double remaining_share = 1;
};

// Those that are proportional to the slices.
inline constexpr std::array kSessionLoadMembers{&SessionLoad::step_count,  &SessionLoad::cpu_time,
                                                &SessionLoad::active_time, &SessionLoad::total_time,
                                                &SessionLoad::book_time,   &SessionLoad::wait_time};

// From the launcher, after an edit of its cluster file.
struct MembershipChange {
  LaunchNumber launch = 0;
  std::uint32_t previous_change_count = 0;  // It applies only to a configuration with this membership_change_count.
  std::vector<AddedMachine> added_machines;
  std::vector<MachineIndex> removed_machines;  // All that the file lacks.
};

// In bytes, with that of its workers.
struct HostMemory {
  std::uint64_t size = 0;
  NodeIndex host = 0;
};

struct MachineHealth {
  std::vector<NodeHealth> nodes;
  std::vector<BrokenLink> broken_links;
  std::vector<NodeIndex> awaited_nodes;
  MachineLoad load;
  Timestamp tape_time = 0;  // Of its slowest live host, or 0.
  bool has_tape = true;
  bool is_stop_requested = false;
  bool is_leaving = false;  // Its `lomond node` has got SIGTERM.
  std::optional<MembershipChange> membership_change;
  std::uint32_t core_count = 1;
  std::vector<SessionLoad> session_loads;
  double quorum_latency = 0;  // In seconds: the recent mean of that hop of its commits; 0 if there were too few.
  std::optional<double> slowest_position;         // In slices, of its `live` and `sim` sessions that advance.
  std::optional<double> slowest_replay_position;  // Of its unfinished replays and checks.
  AssignmentNumber saved_placement_version = 0;   // Of the last placement that it has flushed.
  std::uint64_t disk_size = 0;                    // Of the file system of its run directory; 0 if it is unknown.
  std::uint64_t free_disk_size = 0;
  double other_load = 0;                // The planned load of the other runs' nodes.
  std::vector<HostMemory> host_memory;  // Only while its memory is low.
  double flush_latency = 0;  // In seconds: the recent first quartile of its replicas' flushes; 0 if there were too few.
};

}  // namespace lomond
