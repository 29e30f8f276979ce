// report.html: one self-contained file. Its script parses a strategy's data only when that strategy is shown.
#pragma once

#include "parity/report/strategy_result.h"

namespace lomond {

// `summary` is the strategy's object in summary.json.
std::string format_report_section(const StrategyVerdicts& strategy, std::string_view summary);
void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const StrategyResult> results);
// Returns the directory that holds the report or else the one in which it was written, whichever has its run. Throws
// InputError if neither does.
Path find_run_of_report(const Path& report_path);

}  // namespace lomond
