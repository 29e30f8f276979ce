// A portfolio as JSON and as text.
#pragma once

#include "portfolio/firm_ledger.h"

namespace lomond {

// Without has_details, it omits the lists of strategies, symbols, pairs and samples.
std::string format_portfolio_json(const FirmPortfolio& portfolio, bool has_details);
std::string format_portfolio_text(const FirmPortfolio& portfolio);
// Returns a sentence for each exceeded limit.
std::vector<std::string> describe_firm_breaches(const FirmPortfolio& portfolio);

}  // namespace lomond
