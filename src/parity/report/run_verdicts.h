// Evaluates one strategy or outside client of a run. It writes no file.
#pragma once

#include "parity/report/strategy_result.h"
#include "parity/stored_run/run_reader.h"

namespace lomond {

// Computes both verdicts, and checks the limits. `previous` may be null.
StrategyResult evaluate_strategy(const RunReader& run, const StrategySpec& strategy, const StoredOutcome* previous);
// The result of a strategy that had no verdicts when the run stopped.
StrategyResult make_unevaluated_result(const StrategySpec& strategy);
// Audits the venue on the orders of an outside client, and checks the limits.
StrategyVerdicts evaluate_client(const RunReader& run, const std::string& username, const DivergenceLimits& limits);

}  // namespace lomond
