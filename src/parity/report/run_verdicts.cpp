#include "parity/report/run_verdicts.h"

#include <map>

#include "base/codec.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/units.h"
#include "parity/compare/child_replayer.h"
#include "parity/compare/client_audit.h"
#include "parity/report/comparison_output.h"
#include "parity/report/deviation.h"
#include "parity/report/html_report.h"
#include "parity/report/run_description.h"
#include "parity/report/saved_results.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

constexpr std::string_view kBacktestDurability =
    "The journal of a backtest is one local copy that is flushed at the end, so it is outside promise P2.";

// Any thread may add to it.
class RunCounters {
 public:
  explicit RunCounters(std::span<const CounterValue> physical_counters) {
    for (const CounterValue& counter : physical_counters) values_[counter.name] = counter.value;
  }

  void add_session(const SessionEnd& end) {
    const QueuePosition position = end.halt ? QueuePosition() : end.mark.position;
    const std::lock_guard lock(mutex_);
    values_["order_messages"] += end.totals.order_messages;
    values_["fills"] += end.totals.fills;
    values_["cancel_fill_races"] += end.totals.cancel_fill_races;
    values_["feed_events"] += position.feed_count;
    values_["timer_events"] += position.input_count - position.feed_count - position.report_count;
    values_["one_shot_timer_events"] += position.one_shot_timer_count;
    raise_counter("peak_orders_in_flight", end.totals.peak_orders_in_flight);
    raise_counter("busiest_strategy_order_messages", end.totals.order_messages);
  }

  std::vector<CounterValue> get_values() const {
    std::vector<CounterValue> counters;
    for (const auto& [name, value] : values_) counters.push_back({name, value});
    return counters;
  }

 private:
  void raise_counter(const std::string& name, std::uint64_t value) { values_[name] = std::max(values_[name], value); }

  std::mutex mutex_;
  std::map<std::string, std::uint64_t> values_;
};

std::uint64_t count_orders_ended_by_halt(const SessionScan& session) {
  DeliveredTradingReader reader(session);
  while (reader.read_event() != nullptr) {
  }
  return reader.add_halt_reports();
}

void write_totals_members(JsonWriter& json, const SessionScan& session) {
  const auto get_known = [&](std::int64_t value) { return session.header ? std::optional(value) : std::nullopt; };
  json.write_count("event_count", get_known(static_cast<std::int64_t>(session.input_count)));
  json.write_dollars("pnl", session.get_profit());
  json.write_dollars("fees", get_known(session.fills.fees));
  json.write_count("peak_position", get_known(session.exposure.position.magnitude));
  const Money notional = session.exposure.notional.magnitude;
  json.write_dollars("peak_notional", notional < FillSeries::kMaxNotional ? get_known(notional) : std::nullopt);
  json.write_count("peak_open_orders", get_known(session.exposure.open_orders.magnitude));
  json.write_count("rejects", get_known(session.rejects.magnitude));
  json.write_count("failed_checks", get_known(session.count_failed_checks()));
  if (!session.end) return;
  json.write_value("order_messages", session.end->totals.order_messages);
  json.write_value("fills", session.end->totals.fills);
  json.write_value("cancel_fill_races", session.end->totals.cancel_fill_races);
  json.write_value("checks", session.end->checks.position_checks + session.end->checks.invariant_checks);
  if (session.get_halt() == nullptr) return;
  json.write_object("halt", [&] {
    write_halt_members(json, *session.get_halt());
    write_halt_context_members(json, session);
  });
  // The orders of a replay never reach the venue.
  if (session.is_sealed && !session.header->is_replay)
    json.write_value("orders_ended_by_halt", count_orders_ended_by_halt(session));
}

// `strategies` holds one JSON object each. They get one line each. A final summary ends all work on the run, so it is
// written after every other result is flushed.
void write_summary(const RunArchive& archive, std::span<const std::string> strategies, const RunOutcome& outcome,
                   const std::string& table) {
  replace_file_durably(archive.get_directory() / kTableFile, table);
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_value("format_version", kSummaryFormatVersion);
    if (archive.get_record().kind == RunKind::kBacktest) json.write_value("durability", kBacktestDurability);
    write_run_members(json, archive, outcome);
    json.write_array("strategies", strategies,
                     [&](const std::string& strategy) { json.write_json({}, "\n" + strategy); });
  });
  replace_file_durably(archive.get_directory() / kSummaryFile, text + "\n");
}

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

std::string format_summary_entry(const StrategyVerdicts& result) {
  const StrategyOutcome& outcome = result.outcome;
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_value("name", outcome.name);
    json.write_value("build", outcome.build);
    json.write_value("parameters_hash", outcome.parameters_hash);
    json.write_value("is_evaluated", outcome.is_evaluated);
    if (outcome.change) json.write_value("change", get_change_name(*outcome.change));
    for (std::size_t index = 0; index < result.comparisons.size(); ++index) {
      const VerdictOutcome& verdict = outcome.verdicts[index];
      json.write_object(verdict.key, [&] {
        write_comparison_members(json, result.comparisons[index]);
        if (verdict.change) json.write_value("change", get_change_name(*verdict.change));
        if (verdict.previous_verdict) json.write_value("previous_verdict", get_verdict_name(*verdict.previous_verdict));
      });
    }
    json.write_count("peak_position_difference", outcome.peak_position_difference);
    if (outcome.deviation) json.write_object("deviation", [&] { write_deviation_members(json, *outcome.deviation); });
    write_breach_members(json, result.limits.breaches, outcome);
    for (const SessionScan& session : result.sessions)
      json.write_object(session.path, [&] { write_totals_members(json, session); });
  });
  return text;
}

StrategyResult format_result(const StrategyVerdicts& verdicts) {
  const std::string summary = format_summary_entry(verdicts);
  return {.outcome = verdicts.outcome,
          .summary = summary,
          .report_section = format_report_section(verdicts, summary),
          .has_read_error = std::ranges::any_of(verdicts.comparisons, &Comparison::has_read_error)};
}

auto get_importance(const StrategyOutcome& strategy) {
  const Verdict verdict = strategy.get_severest_verdict();
  const bool is_new_problem = strategy.change == Change::kNew && strategy.get_result() != RunResult::kPassed;
  return std::tuple(is_real_divergence(verdict), strategy.has_failed_check(), strategy.is_limit_exceeded(),
                    verdict == Verdict::kIncomplete, strategy.is_evaluated, is_new_problem, !strategy.warnings.empty(),
                    strategy.deviation ? strategy.deviation->score : 0, strategy.peak_position_difference,
                    std::abs(strategy.pnl_difference.value_or(0)), verdict);
}

std::string format_verdict_cells(const StrategyOutcome& strategy, bool is_heading) {
  std::string cells;
  for (const VerdictOutcome& verdict : strategy.verdicts)
    cells += fmt::format("{:{}}  ", is_heading ? verdict.key : get_verdict_name(verdict.verdict), verdict.key.size());
  std::ranges::replace(cells, '_', ' ');
  return cells;
}

}  // namespace

StrategyResult evaluate_strategy(const RunReader& run, const StrategySpec& strategy, const StoredOutcome* previous) {
  StrategyVerdicts verdicts = compare_paths(run, strategy);
  if (verdicts.comparisons[0].verdict == Verdict::kEnvironment) add_deviation(verdicts, previous);
  set_revision(strategy.sim.strategy, verdicts.outcome);
  if (previous != nullptr) mark_changes(*previous, verdicts.limits.measurements, verdicts.outcome);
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

RunOutcome write_run_results(const RunArchive& archive, std::span<const StrategyResult> results, RunOutcome outcome) {
  RunCounters counters(outcome.counters);
  std::vector<std::string> summaries;
  for (const StrategyResult& result : results) {
    if (result.live_end) counters.add_session(*result.live_end);
    outcome.strategies.push_back(result.outcome);
    outcome.result = std::max(outcome.result, result.outcome.get_result());
    summaries.push_back(result.summary);
  }
  if (outcome.result != RunResult::kPassed && std::ranges::any_of(results, &StrategyResult::has_read_error))
    outcome.is_final = false;
  std::ranges::stable_sort(outcome.strategies, std::greater(), get_importance);
  outcome.counters = counters.get_values();
  write_html_report(archive, outcome, results);
  write_summary(archive, summaries, outcome, format_verdict_table(outcome));
  return outcome;
}

RunOutcome write_served_results(const RunArchive& archive, RunOutcome outcome) {
  const RunReader run(archive);
  const std::vector<OutsideSession>& clients = archive.get_spec().sessions;
  const DivergenceLimits& limits = archive.get_spec().session_limits;
  const SavedResults saved_results(archive);
  std::atomic<bool> has_damaged_session = false;
  std::vector<StrategyResult> results(clients.size());
  run_in_parallel(clients.size(), get_core_count(), [&](std::size_t index) {
    StrategyVerdicts verdicts;
    verdicts.sessions.push_back(scan_session(run, "live", clients[index].username, &limits));
    if (!verdicts.sessions[0].damage.empty()) has_damaged_session = true;
    verdicts.comparisons.push_back(audit_client(verdicts.sessions[0]));
    verdicts.limits.add_session(verdicts.sessions[0], limits);
    verdicts.limits.add_contexts(verdicts.sessions);
    verdicts.spec_limits = limits;
    set_outcome(verdicts, std::array{kLiveVsAudit});
    StrategyResult& result = results[index] = format_result(verdicts);
    // A failure stays true as the session grows, so an earlier command's counts if less is readable now.
    if (result.outcome.get_result() == RunResult::kFailed) {
      saved_results.write_result(index, result);
    } else if (auto saved = saved_results.read_result(index)) {
      result = std::move(*saved);
      result.has_read_error = true;
    }
  });
  outcome.has_damaged_session = has_damaged_session;
  if (outcome.is_final) outcome.tape_end = read_tape_end(archive);
  outcome = write_run_results(archive, results, std::move(outcome));
  if (outcome.is_final) saved_results.remove_results();
  return outcome;
}

std::string format_verdict_table(const RunOutcome& outcome) {
  constexpr std::size_t kMaxRowCount = 20;
  const auto rows = std::span(outcome.strategies).first(std::min(outcome.strategies.size(), kMaxRowCount));
  std::size_t name_width = 8;
  for (const StrategyOutcome& row : rows) name_width = std::max(name_width, row.name.size());
  const bool has_differences = rows.front().verdicts.front().key == kSimVsLive;
  std::string text;
  const auto append_row = [&](const auto& name, const std::string& verdicts, const auto&... differences) {
    text += fmt::format("{:{}}  {}{}\n", name, name_width, verdicts,
                        has_differences ? fmt::format("{:>14}  {:>24}{}", differences...) : "");
  };
  append_row("strategy", format_verdict_cells(rows.front(), true), "P&L difference", "peak position difference", "");
  for (const StrategyOutcome& row : rows) {
    std::string notes = row.has_failed_check() ? "  check failed" : "";
    if (row.is_limit_exceeded()) notes += "  limit exceeded";
    if (row.change) notes += fmt::format("  ({})", get_change_name(*row.change));
    append_row(row.name, format_verdict_cells(row, false), row.pnl_difference ? format_price(*row.pnl_difference) : "-",
               row.peak_position_difference ? std::to_string(*row.peak_position_difference) : "-", notes);
    for (const std::string& explanation : row.explanations)
      text += fmt::format("    {}\n", make_printable(explanation));
    for (const std::string& warning : row.warnings) text += fmt::format("    Warning: {}\n", make_printable(warning));
  }
  if (rows.size() < outcome.strategies.size())
    text += fmt::format("and {} more\n", outcome.strategies.size() - rows.size());
  if (outcome.previous != nullptr) {
    const auto count_changes = [&](Change change) {
      return std::ranges::count(outcome.strategies, std::optional(change), &StrategyOutcome::change);
    };
    text += fmt::format("Since {}: {} new, {} fixed, {} unchanged", outcome.previous->directory,
                        count_changes(Change::kNew), count_changes(Change::kFixed), count_changes(Change::kUnchanged));
    if (const auto count = count_changes(Change::kNotTriggered)) text += fmt::format(", {} not triggered", count);
    if (const auto count = count_changes(Change::kNotChecked)) text += fmt::format(", {} not checked", count);
    text += '\n';
  }
  std::vector<Verdict> verdicts;
  std::ranges::transform(outcome.strategies, std::back_inserter(verdicts), &StrategyOutcome::get_severest_verdict);
  text += format_verdict_counts(verdicts);
  if (const auto count = std::ranges::count_if(outcome.strategies, &StrategyOutcome::has_failed_check))
    text += fmt::format("; {} with a failed check", count);
  if (const auto count = std::ranges::count_if(outcome.strategies, &StrategyOutcome::is_limit_exceeded))
    text += fmt::format("; {} beyond a limit", count);
  if (const std::string warning = outcome.tape_end.format_warning(); !warning.empty()) text += ". Warning: " + warning;
  return text + '\n';
}

BacktestOutcome write_backtest_summary(const RunArchive& archive, const std::string& stop_reason) {
  const RunReader run(archive);
  const std::vector<StrategySpec>& strategies = archive.get_spec().strategies;
  RunCounters counters({});
  std::atomic<bool> is_limit_exceeded = false;
  std::atomic<bool> has_incomplete = false;
  std::atomic<bool> has_read_error = false;
  std::vector<std::string> summaries(strategies.size());
  std::vector<std::string> lines(strategies.size());
  run_in_parallel(strategies.size(), get_core_count(), [&](std::size_t index) {
    const SessionScan session =
        scan_session(run, "sim", strategies[index].sim.strategy.name, &strategies[index].limits);
    counters.add_session(session.end.value_or(SessionEnd()));
    LimitResults limits;
    limits.add_session(session, strategies[index].limits);
    if (!limits.breaches.empty()) is_limit_exceeded = true;
    JsonWriter json(summaries[index]);
    json.write_object({}, [&] {
      json.write_value("name", session.strategy_name);
      write_breach_members(json, limits.breaches, {.breaches = limits.list_outcomes(), .warnings = limits.warnings});
      json.write_object("sim", [&] { write_totals_members(json, session); });
    });
    if (!session.is_complete()) has_incomplete = true;
    if (!session.is_sealed) has_read_error = true;
    lines[index] = session.is_complete()
                       ? fmt::format("{}: P&L {}, {} order messages, {} fills", session.strategy_name,
                                     format_price(session.end->profit), session.end->totals.order_messages,
                                     session.end->totals.fills)
                       : fmt::format("{}: {}", session.strategy_name, session.explain_incompleteness());
    for (const LimitBreach& breach : limits.breaches) lines[index] += "\n    " + breach.description;
    for (const std::string& warning : limits.warnings) lines[index] += "\n    Warning: " + warning;
  });
  RunOutcome outcome{.counters = counters.get_values(), .tape_end = read_tape_end(archive)};
  outcome.stop_reason = stop_reason;
  if (has_incomplete || !stop_reason.empty()) outcome.result = RunResult::kIncomplete;
  if (is_limit_exceeded) outcome.result = RunResult::kFailed;
  outcome.is_final = !has_read_error;
  if (const std::string warning = outcome.tape_end.format_warning(); !warning.empty())
    lines.push_back("Warning: " + warning);
  std::string text;
  for (const std::string& line : lines) text += fmt::format("{}\n", make_printable(line));
  text += fmt::format("{}\n", kBacktestDurability);
  write_summary(archive, summaries, outcome, text);
  return {outcome.result, text};
}

}  // namespace lomond
