// `lomond node`: runs a supervisor on this machine for each launcher that connects.
#pragma once

#include "cluster/control/control_messages.h"
#include "cluster/layout/cluster_file.h"

namespace lomond {

struct ArchivedFile {
  std::string name;
  std::string content;
};

struct OpenRun {
  ClusterPlan plan;
  std::vector<ArchivedFile> builds;
  std::vector<ArchivedFile> inputs;
};

// Answered by NodesStopped.
struct DeleteRun {
  std::uint64_t run_id = 0;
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

struct Heartbeat {
  Timestamp machine_time = 0;    // A reply has the machine's monotonic time, and a request repeats the latest reply's.
  std::uint32_t core_count = 0;  // Replies only.
};

// Each request follows the sender's get_program_hash.
using AgentRequest = std::variant<Heartbeat, OpenRun, MachineCommand, DeleteRun, StartTask>;
// A string is the reason for a refusal.
using AgentReply = std::variant<std::string, Heartbeat, MachineEvent, TaskResult>;

// Returns after SIGINT or SIGTERM.
void run_agent(const ClusterFile& cluster, const std::string& machine_name, const Path& data_directory);

}  // namespace lomond
