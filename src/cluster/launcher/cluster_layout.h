// Derives a run's node counts and first placement from its machines and its strategies' instruments.
#pragma once

#include "cluster/controller/state/control_timeouts.h"
#include "cluster/launcher/abandonment.h"
#include "cluster/placement/load_model.h"
#include "cluster/placement/placement.h"
#include "spec/tape_identity.h"

namespace lomond {

// The strategies of one launch. Its nodes know only these, and count them from 0.
struct StrategyBatch {
  std::size_t first_index = 0;
  std::size_t size = 0;
};

// The machines on which a run places its strategies.
struct MachineChoice {
  std::size_t count = SIZE_MAX;  // See select_host_machines.
  // If there are any, the first placement uses only these, but sessions may move to the others.
  std::vector<std::string> start_names;
};

struct ClusterLayout {
  ClusterFile cluster;
  std::vector<NodeSpec> topology;
  std::vector<MachineIndex> placement;  // By node.

  // These are set if a launch has this layout already; see attachment.h.
  std::uint32_t running_launch = 0;
  std::shared_ptr<const TapeFile> tape;  // No machine needs to have its file.

  std::optional<StrategyBatch> batch;  // Unset if the launch has all strategies.
  ControlSettings settings;
  ReplicaFileVerification check_replica_files;
  TapeProfile tape_profile;  // Only in a new layout for a cluster.
};

// Sets previous_step_count of the strategies that the run in previous_directory has. A damaged run sets none.
void read_previous_step_counts(const Path& previous_directory, std::span<StrategySpec> strategies);

// Reads the inputs of plan_layout from the machines, the tape and run_directory, which need not exist. An empty
// cluster_file selects this machine. Throws InputError if the fault schedule or the cluster file does not suit the run.
ClusterLayout prepare_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory,
                             const MachineChoice& choice);

// Returns `spec` without the strategies that are outside `batch`.
RunSpec select_batch(RunSpec spec, StrategyBatch batch);
// Advances `layout` to the strategies that follow its batch, which must not be the last.
void advance_to_next_batch(ClusterLayout& layout, const RunSpec& spec);

}  // namespace lomond
