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

StoredOutcome StoredOutcome::select_strategy(const std::string& name) const {
  StoredOutcome selection{directory, {}, result, program_build, has_all_strategies, is_final};
  std::ranges::copy_if(strategies, std::back_inserter(selection.strategies),
                       [&](const auto& entry) { return entry.name == name; });
  return selection;
}

}  // namespace lomond
