// report.html: one self-contained file. Its script parses a strategy's data only when that strategy is shown.
#pragma once

#include "parity/report/limit_breach.h"
#include "parity/report/run_verdicts.h"

namespace lomond {

struct StrategyVerdicts {
  std::vector<SessionScan> sessions;
  std::vector<Comparison> comparisons;  // They correspond to outcome.verdicts.
  LimitResults limits;
  StrategyOutcome outcome;
};

// `summary` is the strategy's object in summary.json.
std::string format_report_section(const StrategyVerdicts& strategy, std::string_view summary);
void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const StrategyResult> results);

}  // namespace lomond
