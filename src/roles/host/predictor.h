// A predictor: a backtest of one session, in a child process of its worker, which runs ahead and passes on its orders.
#pragma once

#include "adapters/prediction/prediction_blocks.h"
#include "adapters/ring/slice_ring.h"
#include "cluster/placement/topology.h"
#include "io/network/channel.h"
#include "io/process_template.h"
#include "roles/host/worker_launch.h"

namespace lomond {

// The standard input of a predictor process.
struct PredictorLaunch {
  SessionConfig config;
  SessionPath path = SessionPath::kLive;
  ClusterShape shape;
  SecretKey key{};
  std::string builds_directory;
  NodeIndex host_index = 0;
  std::size_t strategy_count = 0;  // Of the run.
  std::string directory;           // From get_predictor_directory.
};

// Returns the only directory in which the worker's predictor may write. The host deletes it when the worker exits.
Path get_predictor_directory(const WorkerLaunch& launch);

// Call it while the worker has one thread and has loaded no strategy. The predictor shares what their template has
// prepared, such as Python's libraries.
IdleChild fork_predictor();

// `child` is from fork_predictor. It sleeps until start_source, and then recovers the session from its last checkpoint.
// It has a strategy's limits, and ends at a Confinement's denial. However it ends, the source just ends too. Destroying
// the source kills it.
std::unique_ptr<PredictionSource> start_predictor(const PredictorLaunch& launch, IdleChild child, WorkerPage& page,
                                                  FileDescriptor page_file);

}  // namespace lomond
