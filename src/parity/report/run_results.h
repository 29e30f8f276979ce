// The result files of a run: summary.json, table.txt and report.html.
#pragma once

#include <span>

#include "parity/report/strategy_result.h"

namespace lomond {

// Writes and flushes summary.json, table.txt and report.html. `results` is in the order of the spec. `outcome` has the
// physical counters, and lacks the result and the strategies. Returns it complete.
RunOutcome write_run_results(const RunArchive& archive, std::span<const StrategyResult> results, RunOutcome outcome);
// Audits the venue for each outside client, and calls write_run_results.
RunOutcome write_served_results(const RunArchive& archive, RunOutcome outcome);

struct BacktestOutcome {
  RunResult result = RunResult::kPassed;
  std::string table;  // Each strategy's totals, for the terminal.
};

// Writes summary.json and table.txt for the `sim` path alone. A stop_reason makes the result incomplete.
BacktestOutcome write_backtest_summary(const RunArchive& archive, const std::string& stop_reason, FirmOutcome firm);

}  // namespace lomond
