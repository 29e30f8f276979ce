// The results of a finished run: summary.json, report.html and the table for the terminal.
#pragma once

#include <span>

#include "parity/report/run_outcome.h"
#include "parity/source/run_reader.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

struct StrategyResult {
  StrategyOutcome outcome;
  std::string summary;  // The strategy's object in summary.json.
  std::string report_section;
  std::optional<SessionEnd> live_end;  // If present, its totals are added to the run's counters.
  bool has_read_error = false;
  // Read with the sessions, because the launcher may be unable to reach the replicas.
  std::optional<std::uint64_t> journalled_tape_hash;
};

// Computes both verdicts, and checks the limits. `previous` may be null.
StrategyResult evaluate_strategy(const RunReader& run, const StrategySpec& strategy, const StoredOutcome* previous);
// The result of a strategy that had no verdicts when the run stopped.
StrategyResult make_unevaluated_result(const StrategySpec& strategy);
// Writes and flushes summary.json, table.txt and report.html. `results` is in the order of the spec. `outcome` has the
// physical counters, and lacks the result and the strategies. Returns it complete.
RunOutcome write_run_results(const RunArchive& archive, std::span<const StrategyResult> results, RunOutcome outcome);
// Audits the venue for each outside client, and calls write_run_results.
RunOutcome write_served_results(const RunArchive& archive, RunOutcome outcome);
// Returns the most important rows and the number of each verdict, for the terminal.
std::string format_verdict_table(const RunOutcome& outcome);

struct BacktestOutcome {
  RunResult result = RunResult::kPassed;
  std::string table;  // Each strategy's totals, for the terminal.
};

// Writes summary.json and table.txt for the `sim` path alone. A stop_reason makes the result incomplete.
BacktestOutcome write_backtest_summary(const RunArchive& archive, const std::string& stop_reason);

}  // namespace lomond
