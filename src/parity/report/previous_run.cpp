#include "parity/report/previous_run.h"

#include <map>
#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "base/log.h"
#include "parity/compare/halt_cause.h"
#include "runtime/stream/check_subjects.h"

namespace lomond {
namespace {

// A breach that grows by more than this factor is another problem than the one that was known.
constexpr double kMaxUnchangedGrowth = 2;

// What differs between two runs of a strategy.
struct Revision {
  bool has_same_inputs = false;  // Otherwise a failure may be absent only because nothing triggered it.
  bool has_new_program = false;
  bool has_new_code = false;
  bool has_new_parameters = false;

  // Other parameters can avoid a defect that is still there.
  bool proves_repair(bool has_new_build) const { return has_same_inputs && has_new_build && !has_new_parameters; }
};

Revision find_revision(const StoredOutcome& previous, const StrategyOutcome& earlier, const StrategyOutcome& strategy) {
  const auto has_changed = [](const std::string& before, const std::string& now) {
    return !before.empty() && before != now;
  };
  const bool has_new_program = has_changed(previous.program_build, fmt::format("{:016x}", get_program_hash()));
  return {strategy.inputs_hash && strategy.inputs_hash == earlier.inputs_hash, has_new_program,
          has_changed(earlier.build, strategy.build) || (strategy.is_bundled && has_new_program),
          has_changed(earlier.parameters_hash, strategy.parameters_hash)};
}

// Event indices, prices and addresses differ between two occurrences of one defect. The number of a signal does not.
std::string remove_variable_numbers(std::string_view text) {
  std::string result;
  for (std::size_t index = 0; index < text.size();) {
    const bool is_number = std::isdigit(static_cast<unsigned char>(text[index])) != 0;
    const std::size_t end = is_number ? text.find_first_not_of("0123456789abcdefx.", index) : index + 1;
    const bool is_kept = is_number ? result.ends_with("signal ") || result.ends_with("status ") : text[index] != '-';
    if (is_kept) result += text.substr(index, end - index);
    index = end;
  }
  return result;
}

// After a real divergence, a replay's own halt depends on the events of the night.
std::set<std::string> collect_halts(const StrategyOutcome& strategy, const VerdictOutcome& verdict,
                                    const Revision& revision) {
  std::set<std::string> signatures;
  for (const HaltOutcome& halt : strategy.halts) {
    const bool is_compared = verdict.key.starts_with(halt.path + "_") || verdict.key.ends_with("_" + halt.path);
    if (!is_compared || (verdict.verdict != Verdict::kIncomplete && halt.path == "replay")) continue;
    // A signal names no statement, so after an edit only the event tells one crash from another.
    const bool needs_event = revision.has_new_code && halt.signature.find("ended with signal") != std::string::npos;
    signatures.insert(needs_event ? fmt::format("{}\n{}", halt.signature, halt.event_index) : halt.signature);
  }
  return signatures;
}

Change get_verdict_change(const StrategyOutcome& earlier, const StrategyOutcome& strategy,
                          const VerdictOutcome& current, const Revision& revision) {
  const std::optional<Verdict> previous = current.previous_verdict;
  if (previous == current.verdict) {
    const bool has_same_halts = collect_halts(earlier, current, revision) == collect_halts(strategy, current, revision);
    return has_same_halts ? Change::kUnchanged : Change::kNew;
  }
  if (previous < Verdict::kIncomplete || current.verdict >= Verdict::kIncomplete) return Change::kNew;
  const bool is_program_defect = previous == Verdict::kAdapter || previous == Verdict::kVenue;
  return revision.proves_repair(is_program_defect ? revision.has_new_program : revision.has_new_code)
             ? Change::kFixed
             : Change::kNotTriggered;
}

bool has_grown(const BreachOutcome& breach) {
  if (!breach.previous_value) return false;
  auto [value, previous] = std::pair<double, double>(breach.value, *breach.previous_value);
  if (breach.id.is_minimum()) std::swap(value, previous);
  return value > kMaxUnchangedGrowth * previous;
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
  const bool is_fixed = id.is_check()
                            ? revision.proves_repair(revision.has_new_code)
                            : revision.has_same_inputs && (revision.has_new_code || revision.has_new_parameters);
  return is_fixed ? Change::kFixed : Change::kNotTriggered;
}

}  // namespace

std::optional<std::uint64_t> hash_strategy_inputs(const StrategySpec& strategy,
                                                  std::optional<std::uint64_t> tape_hash) {
  if (!tape_hash || strategy.live.has_stamps()) return std::nullopt;
  std::uint64_t hash = *tape_hash;
  for (SessionConfig config : {strategy.sim, strategy.live}) {
    config.strategy.kind = {};
    config.strategy.build.clear();
    config.strategy.installed_packages.clear();
    config.strategy.parameters.clear();
    hash = hash_bytes(encode_value(config), hash);
  }
  return hash;
}

std::string make_halt_signature(std::string_view cause, const std::string& reason, std::string_view input_source) {
  // A Python traceback names the function that failed. Otherwise only the input hints at the callback.
  std::string_view location = input_source;
  if (const std::size_t frame = reason.rfind("\", line "); frame != std::string::npos) {
    location = std::string_view(reason).substr(frame);
    location = location.substr(0, location.find('\n', location.find('\n') + 1));  // With its line of source code.
  }
  return remove_variable_numbers(fmt::format("{}\n{}\n{}", cause, summarize_halt_reason(reason), location));
}

std::string make_halt_signature(const SessionScan& session) {
  EventRow input;
  try {
    if (const std::optional<SessionEvent> event = locate_halt(session).events[0]) fill_event_row(*event, input);
  } catch (const Error&) {
    // summary.json then has no input either.
  }
  const auto* source = std::get_if<std::string_view>(&input[kSourceColumn]);
  const Halt& halt = *session.get_halt();
  return make_halt_signature(get_halt_cause_name(halt.cause), halt.reason, source != nullptr ? *source : "");
}

StoredOutcome read_previous_run(const Path& directory) {
  StoredOutcome outcome = read_available_outcome(directory);
  std::ranges::sort(outcome.strategies, {}, &StrategyOutcome::name);
  try {
    const RunArchive archive(directory);
    std::map<std::string, std::optional<std::uint64_t>> hashes;
    for (const StrategySpec& strategy : archive.get_spec().strategies)
      hashes[strategy.sim.strategy.name] = hash_strategy_inputs(strategy, archive.get_record().tape_hash);
    for (StrategyOutcome& strategy : outcome.strategies) strategy.inputs_hash = hashes[strategy.name];
  } catch (const std::exception& error) {
    log_info("nothing can be marked as fixed, because the inputs of the previous run are unknown: {}", error.what());
  }
  return outcome;
}

void mark_changes(const StoredOutcome& previous, std::span<const LimitMeasurement> measurements,
                  StrategyOutcome& strategy) {
  const StrategyOutcome* entry = previous.find_strategy(strategy.name);
  const StrategyOutcome earlier =
      entry == nullptr ? StrategyOutcome{.is_evaluated = previous.has_all_strategies} : *entry;
  if (!earlier.is_evaluated) return;
  const Revision revision = find_revision(previous, earlier, strategy);
  for (VerdictOutcome& current : strategy.verdicts) {
    const auto match = std::ranges::find(earlier.verdicts, current.key, &VerdictOutcome::key);
    if (match != earlier.verdicts.end()) current.previous_verdict = match->verdict;
    current.change = get_verdict_change(earlier, strategy, current, revision);
    strategy.change = std::max(strategy.change, current.change);
  }
  for (BreachOutcome& breach : strategy.breaches) {
    const BreachOutcome* match = find_breach(earlier, breach.id);
    if (match != nullptr && !match->id.key.empty()) breach.previous_value = match->value;
    if (const auto is_known = has_breach(earlier, breach.id))
      breach.change = *is_known && !has_grown(breach) ? Change::kUnchanged : Change::kNew;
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
