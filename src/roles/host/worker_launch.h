// What a worker process receives from its host.
#pragma once

#include "cluster/supervisor/node_table.h"

namespace lomond {

// The standard input of a worker process.
struct WorkerLaunch {
  SessionConfig config;
  std::optional<SessionConfig> audited_sim_config;  // For the worker of the audits.
  SessionAssignment assignment;
  ClusterShape shape;
  SecretKey key{};
  std::uint64_t run_id = 0;
  std::string builds_directory;
  NodeIndex host_index = 0;
  std::size_t session_index = 0;  // Among the host's sessions.
  std::vector<std::uint32_t> gateway_indices;
  std::string rejection;
  std::string relay_name;
  // In the supervisor's file. Without it, the host has a file for this session's record alone.
  std::optional<std::size_t> staged_record_offset;
  std::size_t strategy_count = 0;  // Of the run.

  bool has_dependent_steps() const {
    return assignment.path == SessionPath::kLive || assignment.path == SessionPath::kSim;
  }
  // Returns sim, live, or replay for every other path.
  SessionPath get_main_path() const { return has_dependent_steps() ? assignment.path : SessionPath::kReplay; }
  bool has_ticks() const { return assignment.path == SessionPath::kLive && config.has_stamps(); }
};

// Descriptors that a worker inherits after the node table.
enum WorkerDescriptor {
  // From WorkerPool::start_worker.
  kRingDescriptor = kNodeTableDescriptor + 1,
  // From HostedSession::start_worker.
  kPageDescriptor,
  kHostWakeupDescriptor,
  kCountersDescriptor,
  kStagedRecordDescriptor,
};

}  // namespace lomond
