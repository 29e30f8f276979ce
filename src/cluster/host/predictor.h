// A predictor: a backtest of one session, in a child process of its worker, which runs ahead and passes on its orders.
#pragma once

#include "adapters/prediction/prediction_blocks.h"
#include "cluster/layout/topology.h"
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
};

// The process has a strategy's limits. However it ends, the source just ends too. Destroying the source kills it.
std::unique_ptr<PredictionSource> start_predictor(const PredictorLaunch& launch);

}  // namespace lomond
