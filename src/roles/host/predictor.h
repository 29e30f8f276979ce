// A predictor: a backtest of one session, in a child process of its worker, which runs ahead and passes on its orders.
#pragma once

#include "adapters/prediction/prediction_blocks.h"
#include "adapters/ring/slice_ring.h"
#include "cluster/placement/topology.h"
#include "io/network/channel.h"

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
};

// Call it before loading the strategy, whose directory and seccomp filter the process would inherit. The process sleeps
// until start_source, and then recovers the session from its last checkpoint. It has a strategy's limits, and
// ends at a Confinement's denial. However it ends, the source just ends too. Destroying the source kills it.
std::unique_ptr<PredictionSource> start_predictor(const PredictorLaunch& launch, WorkerPage& page,
                                                  FileDescriptor page_file);

}  // namespace lomond
