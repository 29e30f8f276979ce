// What a machine tells the controller.
#pragma once

#include "cluster/controller/configuration.h"

namespace lomond {

enum class NodeState : std::uint8_t {
  kStarting,
  kReady,
  kFailed,    // Its supervisor has stopped restarting it at once.
  kRetrying,  // A replica has a process again after kFailed, and is not ready yet.
};

// From this progress on, a machine that is five times slower finishes a replay sooner than another can repeat it.
inline constexpr double kNearlyDoneProgress = 0.8;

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
  double available_share = 1;  // Of its cores' time: what the run has used or could have used.
  Duration probe_time = 1;     // The CPU time of a fixed computation.
  double packet_rate = 0;      // Per second, to and from other machines. A large packet counts several times.
};

struct MachineHealth {
  std::vector<NodeHealth> nodes;
  std::vector<BrokenLink> broken_links;
  std::vector<NodeIndex> awaited_nodes;
  MachineLoad load;
  Timestamp tape_time = 0;  // Of its slowest live host, or 0.
  bool has_tape = true;
  bool is_stop_requested = false;
  AssignmentNumber saved_placement_version = 0;  // Of the last placement that it has flushed.
  std::uint64_t disk_size = 0;                   // Of the file system of its run directory; 0 if it is unknown.
  std::uint64_t free_disk_size = 0;
};

}  // namespace lomond
