#include "parity/report/run_outcome.h"

namespace lomond {

std::string_view get_result_name(RunResult result) {
  return std::array{"passed", "incomplete", "failed"}[static_cast<std::size_t>(result)];
}

std::string_view get_change_name(Change change) {
  return std::array{"unchanged", "fixed", "not_triggered", "not_checked", "new"}[static_cast<std::size_t>(change)];
}

Verdict StrategyOutcome::get_severest_verdict() const {
  return verdicts.empty() ? Verdict::kIdentical : std::ranges::max(verdicts, {}, &VerdictOutcome::verdict).verdict;
}

RunResult StrategyOutcome::get_result() const {
  if (is_real_divergence(get_severest_verdict()) || !breaches.empty()) return RunResult::kFailed;
  return get_severest_verdict() == Verdict::kIncomplete ? RunResult::kIncomplete : RunResult::kPassed;
}

const StrategyOutcome* StoredOutcome::find_strategy(const std::string& name) const {
  const auto entry = std::ranges::lower_bound(strategies, name, {}, &StrategyOutcome::name);
  return entry != strategies.end() && entry->name == name ? &*entry : nullptr;
}

StoredOutcome StoredOutcome::select_strategy(const std::string& name) const {
  StoredOutcome selection{directory, {}, result, program_build, has_all_strategies, is_final};
  if (const StrategyOutcome* strategy = find_strategy(name)) selection.strategies.push_back(*strategy);
  return selection;
}

}  // namespace lomond
