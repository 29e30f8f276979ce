// sweep.json and the sweep's report.html, from the summaries of its runs. docs/reference/sweeps.md defines the members.
#pragma once

#include "parity/report/run_outcome.h"
#include "sweep/sweep_runner.h"

namespace lomond {

struct SweepOutcome {
  RunResult result = RunResult::kPassed;
  std::string table;
};

SweepOutcome write_sweep_results(const Path& directory, const RunSpec& spec, std::span<const PlannedRun> runs,
                                 std::span<const RunReport> reports);

}  // namespace lomond
