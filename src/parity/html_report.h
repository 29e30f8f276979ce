// report.html: one self-contained file. Its script parses a strategy's data only when that strategy is shown.
#pragma once

#include "parity/comparison.h"
#include "parity/run_verdicts.h"

namespace lomond {

struct StrategyVerdicts {
  std::array<SessionScan, kPathNames.size()> sessions;
  Comparison sim_vs_live;
  Comparison live_vs_replay;
  StrategyOutcome outcome;
};

// `summary` is the strategy's object in summary.json.
std::string format_report_section(const StrategyVerdicts& strategy, std::string_view summary);
void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const std::string> sections);

}  // namespace lomond
