#include "parity/report/run_outcome.h"

#include "base/error.h"
#include "runtime/stream/check_subjects.h"

namespace lomond {
namespace {

// What differs between two runs of a strategy, and so could have fixed a failure.
struct Revision {
  bool has_new_program = false;
  bool has_new_code = false;
  bool has_new_parameters = false;
};

Revision find_revision(const StoredOutcome& previous, const StrategyOutcome& earlier, const StrategyOutcome& strategy) {
  const auto has_changed = [](const std::string& before, const std::string& now) {
    return !before.empty() && before != now;
  };
  const bool has_new_program = has_changed(previous.program_build, fmt::format("{:016x}", get_program_hash()));
  return {has_new_program, has_changed(earlier.build, strategy.build) || (strategy.is_bundled && has_new_program),
          has_changed(earlier.parameters_hash, strategy.parameters_hash)};
}

Change get_verdict_change(std::optional<Verdict> previous, Verdict current, const Revision& revision) {
  if (previous == current) return Change::kUnchanged;
  if (previous < Verdict::kIncomplete || current >= Verdict::kIncomplete) return Change::kNew;
  const bool is_program_defect = previous == Verdict::kAdapter || previous == Verdict::kVenue;
  return (is_program_defect ? revision.has_new_program : revision.has_new_code) ? Change::kFixed
                                                                                : Change::kNotTriggered;
}

// Summaries of earlier releases name no symbol. The oldest name no key, and have only limits on the end of the day.
bool is_same_limit(const LimitId& left, const LimitId& right) {
  const auto is_final_limit = [](const LimitId& id) {
    return id.key.empty() || id.key == "max_position_difference" || id.key == "max_pnl_difference";
  };
  if (left.key.empty() || right.key.empty()) return is_final_limit(left) && is_final_limit(right);
  return left.key == right.key && left.path == right.path &&
         hash_check_subject(left.name, {}) == hash_check_subject(right.name, {}) &&
         (left.symbol == right.symbol || left.symbol.empty() || right.symbol.empty());
}

// If the two paths are identical, then the breaches of `live` stand for those of `sim`.
LimitId resolve_path(const StrategyOutcome& strategy, LimitId id) {
  const auto comparison = std::ranges::find(strategy.verdicts, kSimVsLive, &VerdictOutcome::key);
  if (id.path == "sim" && comparison != strategy.verdicts.end() && comparison->verdict == Verdict::kIdentical)
    id.path = "live";
  return id;
}

const BreachOutcome* find_breach(const StrategyOutcome& strategy, const LimitId& id) {
  const LimitId listed_id = resolve_path(strategy, id);
  const auto breach =
      std::ranges::find_if(strategy.breaches, [&](const auto& other) { return is_same_limit(other.id, listed_id); });
  return breach == strategy.breaches.end() ? nullptr : &*breach;
}

// Returns nullopt if the strategy's summary does not tell.
std::optional<bool> has_breach(const StrategyOutcome& strategy, const LimitId& id) {
  if (find_breach(strategy, id) != nullptr) return true;
  for (const BreachOutcome& breach : strategy.breaches) {
    if (!is_same_limit(breach.id, resolve_path(strategy, {id.key, id.path}))) continue;
    if (!breach.unlisted_symbols) return std::nullopt;
    if (std::ranges::count(*breach.unlisted_symbols, id.symbol) > 0) return true;
  }
  return false;
}

// Tells why a breach of the previous run is absent, or returns nullopt if this run does not show that.
std::optional<Change> explain_absence(const BreachOutcome& breach, const StrategyOutcome& strategy,
                                      std::span<const LimitMeasurement> measurements, const Revision& revision) {
  const LimitId id = resolve_path(strategy, breach.id);
  bool is_checked = false;
  for (const LimitMeasurement& measurement : measurements) {
    if (!is_same_limit(measurement.id, {id.key, id.path, id.symbol})) continue;
    if (id.is_check()) {
      const std::optional<bool> is_made = has_check_subject(measurement.check_subjects, id.name, Symbol(id.symbol));
      if (!is_made) return std::nullopt;
      if (!*is_made) continue;
    }
    if (!measurement.value) return std::nullopt;
    if (!id.key.empty() && id.is_breached(breach.limit, *measurement.value)) return Change::kNotChecked;
    is_checked = true;
  }
  if (!is_checked) return Change::kNotChecked;
  // A smaller order size can keep a limit, but only new code repairs a failed check.
  const bool is_fixed = revision.has_new_code || (revision.has_new_parameters && !id.is_check());
  return is_fixed ? Change::kFixed : Change::kNotTriggered;
}

}  // namespace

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

void mark_changes(const StoredOutcome& previous, std::span<const LimitMeasurement> measurements,
                  StrategyOutcome& strategy) {
  const auto entry = std::ranges::find(previous.strategies, strategy.name, &StrategyOutcome::name);
  const StrategyOutcome earlier =
      entry == previous.strategies.end() ? StrategyOutcome{.is_evaluated = previous.has_all_strategies} : *entry;
  if (!earlier.is_evaluated) return;
  const Revision revision = find_revision(previous, earlier, strategy);
  for (VerdictOutcome& current : strategy.verdicts) {
    const auto match = std::ranges::find(earlier.verdicts, current.key, &VerdictOutcome::key);
    if (match != earlier.verdicts.end()) current.previous_verdict = match->verdict;
    current.change = get_verdict_change(current.previous_verdict, current.verdict, revision);
    strategy.change = std::max(strategy.change, current.change);
  }
  for (BreachOutcome& breach : strategy.breaches) {
    const BreachOutcome* match = find_breach(earlier, breach.id);
    if (match != nullptr && !match->id.key.empty()) breach.previous_value = match->value;
    if (const auto is_known = has_breach(earlier, breach.id))
      breach.change = *is_known ? Change::kUnchanged : Change::kNew;
    strategy.change = std::max(strategy.change, breach.change);
    for (const std::string& symbol : *breach.unlisted_symbols) {
      if (has_breach(earlier, {breach.id.key, breach.id.path, symbol}) == false) strategy.change = Change::kNew;
    }
  }
  for (BreachOutcome breach : earlier.breaches) {
    if (find_breach(strategy, breach.id) != nullptr) continue;
    breach.change = explain_absence(breach, strategy, measurements, revision);
    if (breach.change) strategy.former_breaches.push_back(breach);
    strategy.change = std::max(strategy.change, breach.change);
  }
  // A strategy that still fails is not fixed.
  if (strategy.change < Change::kNew && strategy.get_result() != RunResult::kPassed)
    strategy.change = Change::kUnchanged;
}

}  // namespace lomond
