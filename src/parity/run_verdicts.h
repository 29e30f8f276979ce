// The results of a finished run: summary.json, report.html and the table for the terminal.
#pragma once

#include <span>

#include "base/counters.h"
#include "parity/verdict.h"

namespace lomond {

class RunArchive;

struct StrategyOutcome {
  std::string name;
  Verdict sim_vs_live = Verdict::kIncomplete;
  Verdict live_vs_replay = Verdict::kIncomplete;
  std::optional<Money> pnl_difference;  // live - sim, if both finished.
  bool is_limit_exceeded = false;
  std::string explanation;  // Of the more severe verdict.
};

struct RunOutcome {
  bool has_divergence = false;  // A real divergence, or an exceeded position or P&L limit.
  bool has_incomplete = false;
  std::vector<CounterValue> counters;       // Those of summary.json, in name order.
  std::vector<StrategyOutcome> strategies;  // Real divergences first, then by P&L difference.
};

// Computes both verdicts of every strategy, and writes summary.json and report.html.
RunOutcome judge_run(const RunArchive& archive, std::span<const CounterValue> physical_counters);
// Prints the most important rows and the number of each verdict to standard output.
void print_verdict_table(const RunOutcome& outcome);

// Writes summary.json for the `sim` path alone, and prints each strategy's totals. Sets only has_incomplete (a
// strategy halted) and counters.
RunOutcome write_backtest_summary(const RunArchive& archive);

}  // namespace lomond
