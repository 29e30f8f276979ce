// A predictor: a backtest of one session, in a child process of its worker, which runs ahead and passes on its orders.
#pragma once

#include "adapters/prediction/prediction_blocks.h"
#include "adapters/ring/slice_ring.h"
#include "cluster/placement/topology.h"
#include "io/channel.h"

namespace lomond {

// The standard input of a predictor process.
struct PredictorLaunch {
  SessionConfig config;
  SessionPath path = SessionPath::kLive;
  ClusterShape shape;
  SecretKey key{};
  std::string builds_directory;
  NodeIndex host_index = 0;
  // The worker starts from on_start too, so the host's ring will have every slice. Otherwise the predictor builds its
  // own books from the journal.
  bool reads_ring = false;
};

// The process has a strategy's limits. However it ends, the source just ends too. Destroying the source kills it.
std::unique_ptr<PredictionSource> start_predictor(const PredictorLaunch& launch, WorkerPage& page,
                                                  FileDescriptor page_file);

}  // namespace lomond
