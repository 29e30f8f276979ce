// How `run`, `backtest` and `serve` end a run, and what they do when its command is repeated.
#pragma once

#include "parity/report/run_outcome.h"
#include "telemetry/run_status.h"

namespace lomond {

// Whether the directory holds a run whose sessions have all ended and have been evaluated.
bool is_run_finished(const Path& directory);

// Tells the user if the output directory held the run already. Returns its status if nothing remains to run.
std::optional<RunStatus> report_earlier_run(const RunArchive& archive);

// If the run has a final result, prints the table that it ended with and returns that result. It reads no journal.
std::optional<RunResult> print_final_result(const Path& directory);

}  // namespace lomond
