// report.html: one self-contained file. Its script parses a strategy's data only when that strategy is shown.
#pragma once

#include "parity/limit_breach.h"
#include "parity/run_verdicts.h"

namespace lomond {

struct StrategyVerdicts {
  PairScan sim_and_live;
  SessionScan replay;
  Comparison sim_vs_live;
  Comparison live_vs_replay;
  std::vector<LimitBreach> breaches;
  StrategyOutcome outcome;
};

// `summary` is the strategy's object in summary.json.
std::string format_report_section(const StrategyVerdicts& strategy, std::string_view summary);
void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const StrategyResult> results);

}  // namespace lomond
