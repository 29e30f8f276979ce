// `lomond node`: takes part in launches, and serves journal readers and tasks.
#pragma once

#include <stop_token>

#include "cluster/agent/files/launch_files.h"
#include "cluster/agent/files/output_files.h"
#include "cluster/agent/launch_plan.h"
#include "cluster/agent/meters/machine_progress.h"
#include "cluster/agent/transport/relay_router.h"
#include "cluster/controller/state/peer_messages.h"

namespace lomond {

struct ArchivedFile {
  std::string name;
  std::vector<std::uint32_t> part_indices;  // In JoinLaunch::file_parts. Their concatenation is the content.
};

// For a reader of the journal, until its connection closes or is silent.
struct OpenRun {
  ClusterPlan plan;
};

// From a launcher or a controller. It ends an earlier launch of the run.
struct JoinLaunch {
  LaunchPlan plan;
  MachineIndex machine = 0;
  std::vector<ArchivedFile> builds;
  std::vector<ArchivedFile> inputs;
  std::vector<std::string> file_parts;  // Distinct, because many builds can have one data file.
};

JoinLaunch make_join_request(const LaunchPlan& plan, MachineIndex machine, const Path& run_directory);

// Answered by a StoredLaunch.
struct FetchPlacement {
  std::uint64_t run_id = 0;
  std::vector<MachineSpec> machines;
  std::size_t replica_count = 0;
};

// Answered as `query`, and then by the MachineProgress of any launch of the run. LaunchCommand, SetTapeHash and
// CloseLaunch on the same connection apply to this run.
struct WatchRun {
  FetchPlacement query;
  std::optional<DirectoryId> attached_directory;  // Of a launcher that attaches.
};

struct SetTapeHash {
  std::uint64_t hash = 0;
};

struct CloseLaunch {
  LaunchNumber number = 0;
};

// Answered by a PeerMessage, a LaunchAbsent or nothing.
struct PeerRequest {
  std::uint64_t run_id = 0;
  LaunchNumber launch = 0;
  MachineIndex sender = 0;
  PeerMessage message;
  MachineIndex receiver = 0;  // It follows the message, so that a relay gets a broadcast's common prefix once.
  std::optional<MachineIndex> forwarder;
};

struct LaunchAbsent {
  bool is_closed = false;  // Otherwise the machine can join it.
};

// Answered by a vector of LaunchSummary.
struct ListLaunches {};

struct LaunchSummary {
  std::uint64_t run_id = 0;
  LaunchNumber number = 0;
  RunPhase phase = RunPhase::kRunning;
  bool has_launcher = false;
  std::string output_directory;
};

// Answered by a LaunchState.
struct FetchLaunch {
  std::uint64_t run_id = 0;
};

struct LaunchState {
  LaunchPlan plan;
  Configuration configuration;
};

// Answered by NodesStopped.
struct DeleteRun {
  std::uint64_t run_id = 0;
};

// The output directory no longer needs the run. Answered by a StoredLaunch with only last_number and then NodesStopped,
// or by a refusal if another directory does.
struct ReleaseRun {
  std::uint64_t run_id = 0;
  DirectoryId directory;
  LaunchNumber last_number = 0;  // A machine that has missed this launch drops the claim that it would have replaced.
};

// Answered by a TaskResult; see remote_task.h.
struct StartTask {
  std::string command;
  std::uint64_t run_id = 0;
  Bytes input;
};

struct TaskResult {
  std::optional<Bytes> output;  // Absent after an error.
  std::string error;
  bool is_input_error = false;
};

// The connection's further frames are for a ControlRelay.
struct OpenRelay {
  Duration batch_delay = 0;
};

struct Heartbeat {
  // Replies only.
  std::uint32_t core_count = 0;
  double load = 0;          // The planned load of all running launches.
  Duration probe_time = 0;  // See MachineLoad. A watcher gets 0.
};

// A request that goes to many machines, so that it is encoded and compressed only once.
struct CompressedRequest {
  Bytes data;
  MachineIndex receiver = 0;  // Replaces JoinLaunch::machine.
};

using AgentRequest =
    std::variant<Heartbeat, OpenRun, MachineCommand, DeleteRun, StartTask, JoinLaunch, WatchRun, LaunchCommand,
                 SetTapeHash, CloseLaunch, PeerRequest, ListLaunches, FetchLaunch, FetchPlacement, ReleaseRun,
                 CompressedRequest, ListOutputFiles, ReadOutputFile, OpenRelay>;
// A string is the reason for a refusal.
using AgentReply =
    std::variant<std::string, Heartbeat, MachineEvent, TaskResult, StoredLaunch, MachineProgress, PeerMessage,
                 LaunchAbsent, std::vector<LaunchSummary>, LaunchState, std::vector<OutputFile>, OutputChunk>;

inline constexpr std::string_view kDifferentBuildRefusal = "it runs a different build of lomond";
inline constexpr std::string_view kOtherLauncherRefusal = "another command has resumed the run";
inline constexpr std::string_view kClaimedRunRefusal =
    "from another output directory; if that is gone, add --delete-orphaned-replicas";

// The codecs of the two variants are large, so only one file instantiates them.
Bytes encode_agent_request(const AgentRequest& request);
Bytes encode_agent_reply(const AgentReply& reply);
CompressedRequest compress_request(const AgentRequest& request);
// Never returns a CompressedRequest. Throws Error if the sender is another build.
AgentRequest decode_agent_request(ByteSpan frame);
AgentReply decode_agent_reply(ByteSpan frame);

// See RelayRouter::Options.
RelayRouter make_relay_router(EventLoop& loop, const SecretKey& secret, const ControlSettings& settings,
                              Duration timeout, std::vector<double> loads = {});

// Returns after SIGINT. After SIGTERM, it first hands its work over to other machines, unless a second one follows.
// Meanwhile hand_over_files runs on another thread.
void run_agent(const ClusterFile& cluster, const std::string& machine_name, const Path& data_directory,
               const std::function<void(const std::stop_token&)>& hand_over_files);

}  // namespace lomond
