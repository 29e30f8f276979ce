#include "portfolio/firm_evaluator.h"

#include "base/log.h"
#include "base/parallel.h"
#include "io/scheduling.h"
#include "portfolio/firm_analysis.h"
#include "portfolio/portfolio_output.h"

namespace lomond {
namespace {

// A night's analysis needs about one core. Each thread has its own connections to the replicas.
constexpr std::size_t kMaxFollowingThreadCount = 6;

bool has_firm_limits(const RunArchive& archive) { return archive.get_spec().firm_limits != FirmLimits(); }

FirmOutcome make_outcome(const FirmPortfolio& portfolio) {
  return {portfolio.breaches.empty() ? RunResult::kPassed : RunResult::kFailed, format_portfolio_json(portfolio, false),
          format_portfolio_json(portfolio, true), describe_firm_breaches(portfolio)};
}

}  // namespace

FirmOutcome evaluate_firm(const RunArchive& archive) {
  const bool has_limits = has_firm_limits(archive);
  try {
    const RunReader run(archive);
    if (!has_limits && run.get_contents().strategy_names.size() < 2) return {};
    return make_outcome(analyze_portfolio(run, archive.get_record().kind == RunKind::kBacktest ? "sim" : "live",
                                          archive.get_spec().firm_limits));
  } catch (const Error& error) {
    return {.result = has_limits ? RunResult::kIncomplete : RunResult::kPassed,
            .notices = {fmt::format("The firm's portfolio is unknown{}: {}.",
                                    has_limits ? ", so [firm.limits] was not checked" : "", error.what())}};
  }
}

void FirmEvaluator::follow_replicas(const SecretKey& key, std::vector<Endpoint> replicas,
                                    const RebuildVersions& versions) {
  const RunSpec& spec = archive_.get_spec();
  // On the wall clock, its load would become part of the delays that `live` records.
  if (has_stopped_ || spec.clock == ClockMode::kWall || (!has_firm_limits(archive_) && spec.strategies.size() < 2))
    return;
  if (follower_) return follower_->set_replicas(std::move(replicas), versions);
  follower_.emplace(spec.cluster, key).set_replicas(std::move(replicas), versions);
  RunArchive running_run = archive_;
  running_run.set_store_opener([this] { return follower_->open_store(); });
  portfolio_ = std::async(std::launch::async, [this, running_run] {
    set_thread_class(ThreadClass::kBulk);
    return analyze_running_portfolio(RunReader(running_run), "live", running_run.get_spec().firm_limits,
                                     std::min(get_core_count(), kMaxFollowingThreadCount), *follower_);
  });
}

void FirmEvaluator::stop_following() {
  if (std::exchange(has_stopped_, true) || !follower_) return;
  follower_->leave_replicas(std::nullopt);
}

FirmOutcome FirmEvaluator::finish_evaluation(const RunArchive& finished_run) {
  if (std::exchange(has_stopped_, true) || !follower_) return evaluate_firm(finished_run);
  follower_->leave_replicas(finished_run);
  try {
    const FirmPortfolio portfolio = portfolio_.get();
    RunReader(finished_run).check_tape_hash();
    return make_outcome(portfolio);
  } catch (const Error& error) {
    log_info("the portfolio is computed again from the stored run: {}", error.what());
    return evaluate_firm(finished_run);
  }
}

}  // namespace lomond
