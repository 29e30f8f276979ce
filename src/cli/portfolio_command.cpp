// `lomond portfolio`.
#include "base/allocator.h"
#include "cli/run_argument.h"
#include "portfolio/firm_analysis.h"
#include "portfolio/portfolio_output.h"

namespace lomond {
namespace {

ExitStatus run_portfolio(const Arguments& arguments) {
  const auto [run, path] = open_path_argument(arguments.get_text("RUN"));
  const Path& location = run->get_location().path;
  // A bundle has one strategy, and no spec.
  const FirmLimits limits =
      std::filesystem::is_directory(location) ? RunArchive(location).get_spec().firm_limits : FirmLimits();
  retain_freed_memory();
  const FirmPortfolio portfolio = analyze_portfolio(*run, path, limits);
  fmt::print("{}", arguments.has_option("--json") ? format_portfolio_json(portfolio, true) + '\n'
                                                  : format_portfolio_text(portfolio));
  return portfolio.breaches.empty() ? ExitStatus::kSuccess : ExitStatus::kDivergence;
}

const CommandRegistration kPortfolioCommand({
    .name = "portfolio",
    .description = "Show what all strategies do together: shared liquidity, self-crosses and the firm's exposure",
    .example = "lomond portfolio runs/monday:live",
    .options = {{"RUN", OptionKind::kRequired, "DIR:PATH", "An output directory, and sim or live"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = run_portfolio,
});

}  // namespace
}  // namespace lomond
