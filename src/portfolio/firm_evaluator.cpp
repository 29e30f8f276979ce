#include "portfolio/firm_evaluator.h"

#include "base/clock.h"
#include "base/log.h"
#include "base/parallel.h"
#include "io/scheduling.h"
#include "portfolio/portfolio_output.h"

namespace lomond {
namespace {

// A run that ends sooner is analyzed only after its end.
constexpr Duration kFollowerPollInterval = 3 * kSecond;
constexpr std::size_t kMaxFollowerThreadCount = 8;

bool needs_portfolio(const RunArchive& archive) {
  const RunSpec& spec = archive.get_spec();
  const bool is_served = archive.get_record().kind == RunKind::kServe;
  return spec.firm_limits != FirmLimits() || (is_served ? spec.sessions.size() : spec.strategies.size()) > 1;
}

FirmOutcome make_firm_outcome(const FirmPortfolio& portfolio) {
  return {portfolio.breaches.empty() ? RunResult::kPassed : RunResult::kFailed, format_portfolio_json(portfolio, false),
          format_portfolio_json(portfolio, true), describe_firm_breaches(portfolio)};
}

}  // namespace

FirmOutcome evaluate_firm(const RunArchive& archive) {
  if (!needs_portfolio(archive)) return {};
  const FirmLimits& limits = archive.get_spec().firm_limits;
  try {
    const bool is_backtest = archive.get_record().kind == RunKind::kBacktest;
    return make_firm_outcome(analyze_portfolio(RunReader(archive), is_backtest ? "sim" : "live", limits));
  } catch (const std::exception& error) {
    const bool has_limits = limits != FirmLimits();
    return {.result = has_limits ? RunResult::kIncomplete : RunResult::kPassed,
            .notices = {fmt::format("The firm's portfolio is unknown{}: {}.",
                                    has_limits ? ", so [firm.limits] was not checked" : "", error.what())}};
  }
}

FirmEvaluator::FirmEvaluator(const RunArchive& archive, std::function<RunArchive()> open_archive)
    : archive_(archive), follower_(std::move(open_archive), kFollowerPollInterval) {}

void FirmEvaluator::start_following() {
  if (portfolio_.valid() || !needs_portfolio(archive_)) return;
  portfolio_ = std::async(std::launch::async, [this, contents = RunReader(archive_).get_contents(),
                                               limits = archive_.get_spec().firm_limits] {
    std::optional<FirmPortfolio> portfolio;
    if (!follower_.wait_for_poll(get_monotonic_time())) return portfolio;
    set_thread_class(ThreadClass::kBulk);
    try {
      const RunReader run(contents, {}, [this] { return follower_.open_store(); });
      portfolio = analyze_running_portfolio(run, "live", limits, std::min(get_core_count(), kMaxFollowerThreadCount));
    } catch (const std::exception& error) {
      if (follower_.wait_for_poll(0)) log_info("the portfolio is postponed: {}", error.what());
    }
    return portfolio;
  });
}

FirmOutcome FirmEvaluator::finish_evaluation(const RunArchive& finished_run) {
  follower_.stop_waiting();
  const std::optional<FirmPortfolio> portfolio = portfolio_.valid() ? portfolio_.get() : std::nullopt;
  return portfolio ? make_firm_outcome(*portfolio) : evaluate_firm(finished_run);
}

}  // namespace lomond
