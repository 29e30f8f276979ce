#include "parity/report/run_verdicts.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "parity/compare/child_replayer.h"
#include "parity/compare/client_audit.h"
#include "parity/report/deviation.h"
#include "parity/report/previous_run.h"

namespace lomond {
namespace {

// Requires `sessions`, `comparisons` and `limits`. `keys` names the comparisons.
void set_outcome(StrategyVerdicts& result, std::span<const std::string_view> keys) {
  StrategyOutcome& outcome = result.outcome;
  outcome.name = result.sessions[0].strategy_name;
  for (std::size_t index = 0; index < keys.size(); ++index)
    outcome.verdicts.push_back({std::string(keys[index]), result.comparisons[index].verdict});
  outcome.breaches = result.limits.list_outcomes();
  outcome.warnings = result.limits.warnings;
  outcome.pnl_difference = result.comparisons[0].trading.profit;
  for (const SessionScan& session : result.sessions) {
    if (!session.header) continue;
    outcome.peak_position = std::max(outcome.peak_position.value_or(0), session.exposure.position.magnitude);
    outcome.peak_open_orders = std::max(outcome.peak_open_orders.value_or(0), session.exposure.open_orders.magnitude);
  }
  for (const LimitBreach& breach : result.limits.breaches) {
    outcome.explanations.push_back(breach.description);
    if (breach.outcome.id.is_check() && breach.context.race)
      outcome.explanations.push_back(breach.context.race->description);
  }
  const Comparison& severe = *std::ranges::max_element(result.comparisons, {}, &Comparison::verdict);
  if (severe.verdict != Verdict::kIdentical)
    outcome.explanations.push_back(severe.trading.race.empty() ? severe.explanation : severe.trading.race);
}

void set_revision(const StrategyConfig& config, StrategyOutcome& outcome) {
  outcome.build = config.build;
  outcome.parameters_hash = fmt::format("{:016x}", hash_bytes(encode_value(config.symbols, config.parameters)));
  outcome.is_bundled = config.kind == StrategyKind::kBundled;
}

StrategyVerdicts compare_paths(const RunReader& run, const StrategySpec& strategy) {
  const std::string& name = strategy.sim.strategy.name;
  PairScan sim_and_live;
  SessionScan replay;
  // The largest strategy decides when the last verdict comes, so each of the three streams gets a thread.
  run_in_parallel(2, 2, [&](std::size_t index) {
    if (index == 0) sim_and_live = scan_sim_and_live(run, name, strategy.limits);
    if (index == 1) replay = scan_session(run, "replay", name);
  });
  auto& [sim, live] = sim_and_live.sessions;
  if (are_identical(live, replay)) {
    replay.exposure = live.exposure;
  } else {
    replay = scan_session(run, "replay", name, &strategy.limits);
  }
  const ReconciliationOptions options{replay_in_child_process, &replay};
  StrategyVerdicts result;
  result.comparisons.push_back(compare_sessions({&sim, &live}, options));
  result.comparisons.push_back(compare_sessions({&live, &replay}, options));

  const Comparison& sim_vs_live = result.comparisons[0];
  result.limits.add_session(live, strategy.limits);
  if (sim_vs_live.verdict != Verdict::kIdentical) result.limits.add_session(sim, strategy.limits);
  result.limits.add_differences(sim_and_live, sim_vs_live, strategy.limits);

  for (SessionScan* session : {&sim, &live, &replay}) result.sessions.push_back(std::move(*session));
  result.limits.add_contexts(result.sessions);
  result.spec_limits = strategy.limits;
  result.has_spec_error = !strategy.rejection.empty() && !strategy.has_constructor_failed;
  set_outcome(result, std::array{kSimVsLive, kLiveVsReplay});
  if (result.sessions[0].header && result.sessions[1].header)
    result.outcome.peak_position_difference = sim_and_live.peak_position_difference.magnitude;
  return result;
}

void add_deviation(StrategyVerdicts& verdicts, const StoredOutcome* previous) {
  const Deviation& deviation =
      verdicts.outcome.deviation.emplace(measure_deviation(verdicts.sessions[0], verdicts.sessions[1], previous));
  if (deviation.score >= kUnusualDeviation)
    verdicts.outcome.explanations.push_back(
        fmt::format("Unusual for this strategy, {}.", deviation.measures[0].description));
}

}  // namespace

StrategyResult evaluate_strategy(const RunReader& run, const StrategySpec& strategy, const StoredOutcome* previous) {
  StrategyVerdicts verdicts = compare_paths(run, strategy);
  if (verdicts.comparisons[0].verdict == Verdict::kEnvironment) add_deviation(verdicts, previous);
  set_revision(strategy.sim.strategy, verdicts.outcome);
  if (previous != nullptr) {
    verdicts.outcome.inputs_hash = hash_strategy_inputs(strategy, run.read_tape_hash());
    for (const SessionScan& session : verdicts.sessions) {
      if (const Halt* halt = session.get_halt())
        verdicts.outcome.halts.push_back({session.path, make_halt_signature(session), halt->event_index});
    }
    mark_changes(*previous, verdicts.limits.measurements, verdicts.outcome);
  }
  StrategyResult result = format_result(verdicts);
  result.journalled_tape_hash = run.read_tape_hash();
  result.live_end = std::ranges::find(verdicts.sessions, "live", &SessionScan::path)->end.value_or(SessionEnd());
  return result;
}

StrategyResult make_unevaluated_result(const StrategySpec& strategy) {
  StrategyVerdicts verdicts;
  for (const char* path : kPathNames)
    verdicts.sessions.push_back({.path = path, .strategy_name = strategy.sim.strategy.name});
  for (std::size_t index = 0; index + 1 < kPathNames.size(); ++index) {
    Comparison& comparison = verdicts.comparisons.emplace_back();
    comparison.verdict = Verdict::kIncomplete;
    comparison.labels = {kPathNames[index], kPathNames[index + 1]};
    comparison.explanation = "The run stopped before this strategy had its verdicts. The same command resumes it.";
  }
  set_outcome(verdicts, std::array{kSimVsLive, kLiveVsReplay});
  set_revision(strategy.sim.strategy, verdicts.outcome);
  verdicts.outcome.is_evaluated = false;
  return format_result(verdicts);
}

StrategyVerdicts evaluate_client(const RunReader& run, const std::string& username, const DivergenceLimits& limits) {
  StrategyVerdicts verdicts;
  verdicts.sessions.push_back(scan_session(run, "live", username, &limits));
  verdicts.comparisons.push_back(audit_client(verdicts.sessions[0]));
  verdicts.limits.add_session(verdicts.sessions[0], limits);
  verdicts.limits.add_contexts(verdicts.sessions);
  verdicts.spec_limits = limits;
  set_outcome(verdicts, std::array{kLiveVsAudit});
  return verdicts;
}

}  // namespace lomond
