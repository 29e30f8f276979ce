#pragma once

#include "adapters/isolation/strategy_process.h"
#include "spec/run_spec.h"

namespace lomond {

inline StrategyLimits get_strategy_limits(const ClusterShape& shape, const StrategyConfig& strategy) {
  return {shape.callback_timeout, shape.failure_timeout, shape.strategy_memory_mib, shape.strategy_log_mib,
          strategy.kind != StrategyKind::kBundled};
}

}  // namespace lomond
