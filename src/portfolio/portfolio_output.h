// A portfolio as JSON and as text, and as a part of a run's results.
#pragma once

#include "parity/report/run_outcome.h"
#include "portfolio/firm_analysis.h"

namespace lomond {

std::string format_portfolio_json(const FirmPortfolio& portfolio);
std::string format_portfolio_text(const FirmPortfolio& portfolio);

// Analyzes `live`, or the `sim` of a backtest, if the run has several sessions or [firm.limits]. An unreadable journal
// throws nothing.
FirmOutcome evaluate_firm(const RunArchive& archive);

}  // namespace lomond
