// The results of a finished run: summary.json, report.html and the table for the terminal.
#pragma once

#include <span>

#include "parity/report/run_outcome.h"
#include "parity/source/run_reader.h"
#include "runtime/session_entries.h"

namespace lomond {

struct StrategyResult {
  StrategyOutcome outcome;
  std::string summary;  // The strategy's object in summary.json.
  std::string report_section;
  std::optional<SessionEnd> live_end;  // If present, its totals are added to the run's counters.
  bool has_read_error = false;
};

// Computes both verdicts, and checks the limits. `previous` may be null.
StrategyResult evaluate_strategy(const RunReader& run, const StrategySpec& strategy, const StoredOutcome* previous);
// Writes summary.json and report.html. `results` is in the order of the spec.
RunOutcome write_run_results(const RunArchive& archive, std::span<const StrategyResult> results,
                             std::span<const CounterValue> physical_counters, const StoredOutcome* previous);
// Audits the venue for each outside client, and writes summary.json and report.html.
RunOutcome write_served_results(const RunArchive& archive, std::span<const CounterValue> physical_counters);
// Prints the most important rows and the number of each verdict to standard output.
void print_verdict_table(const RunOutcome& outcome);

// Writes summary.json for the `sim` path alone, and prints each strategy's totals. The result has no strategies.
RunOutcome write_backtest_summary(const RunArchive& archive);

}  // namespace lomond
