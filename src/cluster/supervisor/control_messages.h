// Messages between a supervisor, its nodes and its owner. None is on a data path.
#pragma once

#include "base/counters.h"
#include "base/profiling/commit_hops.h"
#include "cluster/controller/state/machine_health.h"
#include "cluster/placement/suspension.h"
#include "io/network/channel.h"
#include "io/network/wait_monitor.h"

namespace lomond {

// Indexes a node's listening ports.
enum class Service : std::uint8_t {
  kInternal,  // The role's main service.
  kFeed,      // Engines and publishers: TCP control and replay, and UDP re-requests.
  kPublic,    // Engines: GLIMPSE.
};
using NodeAddress = std::array<Endpoint, kServiceCount>;

struct ClusterPlan {
  RunRecord record;
  Endpoint multicast_group;
  int multicast_ttl = 0;
  std::vector<SecretKey> login_digests;       // Of the spec's outside sessions.
  bool is_read_only = false;                  // A reader's plan: its journal nodes only serve the replicas' files.
  std::string window_stream = "coordinator";  // Each batch of strategies passes through the tape with its own.
  SymbolSelection feed_symbols;               // Of the strategies of all batches.
};

// The standard input of a node process.
struct NodeLaunch {
  ClusterPlan plan;
  SecretKey key{};
  std::string directory;  // This machine's directory of the run.
  NodeIndex node_index = 0;
  NodeSpec node;  // A host's sessions can differ from the topology's, and its index can be beyond it.
  AssignmentNumber assignment = 0;
  std::vector<SessionMode> session_modes;  // In the order of node.sessions.
};

// From a supervisor to its node.
using NodeCommand = std::variant<FaultAction, std::vector<SessionMode>>;

constexpr bool is_peak_counter(std::string_view name) { return name.starts_with("peak_"); }

// Counters of several processes add up, except peaks.
constexpr std::uint64_t combine_counter(std::string_view name, std::uint64_t first, std::uint64_t second) {
  return is_peak_counter(name) ? std::max(first, second) : first + second;
}

// Physical measurements of a session.
struct SessionMeasurement {
  std::string stream;
  std::vector<CounterValue> counters;
  HopLatencies hop_latencies;
};

struct SessionSeal {
  SessionAssignment session;
  AssignmentNumber version = 0;  // The journal had the seal after every rebuild up to this configuration.
};

// It limits the resolution of the stalls in a run's status.
inline constexpr Duration kSessionPositionInterval = 250 * kMillisecond;

// In slices. It has no value until the session's feed has started, and is infinite once the session is sealed. A host
// reports both changes at once, so that even a run shorter than kSessionPositionInterval has both ends of each stall.
using ReportedPosition = std::optional<double>;

// Sent by a node to its supervisor, at least once a second.
struct NodeStatus {
  bool is_ready = false;
  bool is_done = false;
  double progress = 0;
  std::optional<double> clock_progress;  // Of a host that follows the wall clock: the finished share of its time.
  Timestamp tape_time = 0;
  std::uint64_t message_count = 0;  // Of the tape: those that a host has finished, or from the sequencer all of them.
  std::string slowest_strategy;
  std::vector<Wait> waits;
  std::vector<ReportedPosition> session_positions;  // In the order of NodeSpec::sessions.
  std::vector<CounterValue> counters;               // Since the process started.
  std::vector<Annotation> annotations;              // Since the previous status.
  std::vector<SessionMeasurement> sessions;         // Likewise.
  HopLatencies hop_latencies;                       // Likewise, without those of the sessions.
  std::vector<std::string> warnings;                // Likewise. The launcher prints them.

  std::vector<SessionSeal> sealed_sessions;  // Since the previous status.
  std::vector<Suspension> suspensions;       // Since the process started.
  std::vector<HandoverStatus> handovers;

  Duration get_disk_wait() const {
    Duration duration = 0;
    for (const Wait& wait : waits) {
      if (wait.kind == WaitKind::kDisk) duration = std::max(duration, wait.duration);
    }
    return duration;
  }
};

// Binds the nodes' ports. They start with the next SetAddresses.
struct BindNodes {
  std::vector<NodeIndex> nodes;
};

struct NodeBinding {
  NodeIndex node_index = 0;
  NodeAddress address;
};

struct SetAddresses {
  std::vector<NodeBinding> bindings;
};

struct InjectFault {
  NodeIndex node_index = 0;
  FaultAction action = FaultAction::kKill;
  Duration duration = 0;
};

// From a reader of the journal.
using MachineCommand = std::variant<BindNodes, SetAddresses>;

struct NodesBound {
  std::vector<NodeBinding> bindings;
};

struct NodeStarted {
  NodeIndex node_index = 0;
  int pid = 0;
};

struct NodeReport {
  NodeIndex node_index = 0;
  NodeStatus status;
};

struct NodeExited {
  NodeIndex node_index = 0;
  std::string reason;
  bool is_final = false;  // The supervisor will not restart it, or only after a delay if it is a replica.
  bool is_input_error = false;
};

struct NodesStopped {
  std::uint32_t node_count = 0;
};

// Something other than an injected fault has stopped its process.
struct NodePaused {
  NodeIndex node_index = 0;
};

using MachineEvent = std::variant<NodesBound, NodeStarted, NodeReport, NodeExited, NodesStopped, NodePaused>;

// A machine as a reader of the journal sees it.
class Machine {
 public:
  using EventHandler = std::function<void(const MachineEvent&)>;

  virtual ~Machine() = default;
  virtual void handle_command(const MachineCommand& command) = 0;
};

}  // namespace lomond
