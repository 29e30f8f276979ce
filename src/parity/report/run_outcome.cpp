#include "parity/report/run_outcome.h"

#include "base/error.h"

namespace lomond {
namespace {

Change get_verdict_change(std::optional<Verdict> previous, Verdict current) {
  if (previous == current) return Change::kUnchanged;
  return previous >= Verdict::kIncomplete && current < Verdict::kIncomplete ? Change::kFixed : Change::kNew;
}

bool has_breach(const StrategyOutcome& strategy, const BreachOutcome& breach) {
  // A summary without keys has only the limits on the end of the day.
  const auto is_final_limit = [](const BreachOutcome& limit) { return !limit.key.starts_with("max_peak"); };
  return std::ranges::any_of(strategy.breaches, [&](const BreachOutcome& other) {
    if (other.key.empty() || breach.key.empty()) return is_final_limit(other) && is_final_limit(breach);
    return other.key == breach.key && other.path == breach.path;
  });
}

}  // namespace

std::string_view get_result_name(RunResult result) {
  return std::array{"passed", "incomplete", "failed"}[static_cast<std::size_t>(result)];
}

std::string_view get_change_name(Change change) {
  return std::array{"unchanged", "fixed", "new"}[static_cast<std::size_t>(change)];
}

Verdict StrategyOutcome::get_severest_verdict() const {
  return verdicts.empty() ? Verdict::kIdentical : std::ranges::max(verdicts, {}, &VerdictOutcome::verdict).verdict;
}

RunResult StrategyOutcome::get_result() const {
  if (is_real_divergence(get_severest_verdict()) || !breaches.empty()) return RunResult::kFailed;
  return get_severest_verdict() == Verdict::kIncomplete ? RunResult::kIncomplete : RunResult::kPassed;
}

void mark_changes(const StoredOutcome& previous, StrategyOutcome& strategy) {
  const auto entry = previous.strategies.find(strategy.name);
  const StrategyOutcome earlier = entry == previous.strategies.end() ? StrategyOutcome() : entry->second;
  for (VerdictOutcome& current : strategy.verdicts) {
    const auto match = std::ranges::find(earlier.verdicts, current.key, &VerdictOutcome::key);
    if (match != earlier.verdicts.end()) current.previous_verdict = match->verdict;
    current.change = get_verdict_change(current.previous_verdict, current.verdict);
    strategy.change = std::max(strategy.change, current.change);
  }
  for (BreachOutcome& breach : strategy.breaches) {
    breach.change = has_breach(earlier, breach) ? Change::kUnchanged : Change::kNew;
    strategy.change = std::max(strategy.change, breach.change);
  }
  // A session that stopped early might have exceeded the limit later.
  if (!strategy.pnl_difference) return;
  for (const BreachOutcome& breach : earlier.breaches) {
    if (has_breach(strategy, breach)) continue;
    strategy.fixed_breaches.push_back({breach.key, breach.path, Change::kFixed});
    strategy.change = std::max(strategy.change, std::optional(Change::kFixed));
  }
}

}  // namespace lomond
