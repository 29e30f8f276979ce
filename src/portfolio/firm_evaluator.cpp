#include "portfolio/firm_evaluator.h"

#include "portfolio/firm_analysis.h"
#include "portfolio/portfolio_output.h"

namespace lomond {

FirmOutcome evaluate_firm(const RunArchive& archive) {
  const FirmLimits& limits = archive.get_spec().firm_limits;
  const bool has_limits = limits != FirmLimits();
  try {
    const RunReader run(archive);
    if (!has_limits && run.get_contents().strategy_names.size() < 2) return {};
    const FirmPortfolio portfolio =
        analyze_portfolio(run, archive.get_record().kind == RunKind::kBacktest ? "sim" : "live", limits);
    return {portfolio.breaches.empty() ? RunResult::kPassed : RunResult::kFailed,
            format_portfolio_json(portfolio, false), format_portfolio_json(portfolio, true),
            describe_firm_breaches(portfolio)};
  } catch (const Error& error) {
    return {.result = has_limits ? RunResult::kIncomplete : RunResult::kPassed,
            .notices = {fmt::format("The firm's portfolio is unknown{}: {}.",
                                    has_limits ? ", so [firm.limits] was not checked" : "", error.what())}};
  }
}

}  // namespace lomond
