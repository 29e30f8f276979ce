// Names what a run is waiting for.
#pragma once

#include "cluster/agent/launch_plan.h"
#include "cluster/agent/meters/machine_progress.h"
#include "telemetry/run_status.h"

namespace lomond {

struct RunSnapshot {
  const LaunchPlan& plan;
  const Configuration& configuration;
  std::vector<const NodeProgress*> nodes;  // Indexed like configuration.nodes.
  std::vector<BrokenLink> broken_links;
  std::string slowest_strategy;
};

// Prefers a cause to the waits that follow from it. Without any fault, it returns the slowest strategy.
Bottleneck find_bottleneck(const RunSnapshot& run);

}  // namespace lomond
