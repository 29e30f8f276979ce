// The results of a finished run: summary.json, report.html and the table for the terminal.
#pragma once

#include <span>

#include "base/counters.h"
#include "parity/run_reader.h"
#include "parity/verdict.h"
#include "runtime/session_entries.h"

namespace lomond {

struct StrategyOutcome {
  std::string name;
  Verdict sim_vs_live = Verdict::kIncomplete;
  Verdict live_vs_replay = Verdict::kIncomplete;
  std::optional<Money> pnl_difference;  // live - sim, if both finished.
  Quantity peak_position_difference = 0;
  bool is_limit_exceeded = false;
  std::vector<std::string> explanations;  // Of each breached limit, and of the more severe verdict.
};

struct StrategyResult {
  StrategyOutcome outcome;
  std::string summary;  // The strategy's object in summary.json.
  std::string report_section;
  std::optional<SessionEnd> live_end;
  bool has_read_error = false;
};

struct RunOutcome {
  bool has_divergence = false;  // A real divergence, or an exceeded limit.
  bool has_incomplete = false;
  std::vector<CounterValue> counters;       // Those of summary.json, in name order.
  std::vector<StrategyOutcome> strategies;  // Real divergences first, then by peak position difference.
};

// Computes both verdicts, and checks the limits.
StrategyResult judge_strategy(const RunReader& run, const StrategySpec& strategy, std::size_t thread_count);
// Writes summary.json and report.html. `results` is in the order of the spec.
RunOutcome write_run_results(const RunArchive& archive, std::span<const StrategyResult> results,
                             std::span<const CounterValue> physical_counters);
// Prints the most important rows and the number of each verdict to standard output.
void print_verdict_table(const RunOutcome& outcome);

// Writes summary.json for the `sim` path alone, and prints each strategy's totals. The result has no strategies.
RunOutcome write_backtest_summary(const RunArchive& archive);

}  // namespace lomond
