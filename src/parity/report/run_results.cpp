#include "parity/report/run_results.h"

#include <map>

#include "base/parallel.h"
#include "base/text/units.h"
#include "parity/report/comparison_output.h"
#include "parity/report/html_report.h"
#include "parity/report/run_description.h"
#include "parity/report/run_verdicts.h"
#include "parity/report/saved_results.h"
#include "parity/report/verdict_table.h"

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

void apply_firm_result(RunOutcome& outcome) {
  outcome.result = std::max(outcome.result, outcome.firm.result);
  if (outcome.firm.result == RunResult::kIncomplete) outcome.is_final = false;
}

auto get_importance(const StrategyOutcome& strategy) {
  const Verdict verdict = strategy.get_severest_verdict();
  const bool is_new_problem = strategy.change == Change::kNew && strategy.get_result() != RunResult::kPassed;
  return std::tuple(is_real_divergence(verdict), strategy.has_failed_check(), strategy.is_limit_exceeded(),
                    verdict == Verdict::kIncomplete, strategy.is_evaluated, is_new_problem, !strategy.warnings.empty(),
                    strategy.deviation ? strategy.deviation->score : 0, strategy.peak_position_difference,
                    std::abs(strategy.pnl_difference.value_or(0)), verdict);
}

}  // namespace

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
  apply_firm_result(outcome);
  outcome.session_warnings = read_session_warnings(archive);
  for (StrategyOutcome& strategy : outcome.strategies) {
    for (const SessionWarning& warning :
         std::ranges::equal_range(outcome.session_warnings, strategy.name, {}, &SessionWarning::strategy_name))
      strategy.warnings.push_back(warning.text);
  }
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
    const StrategyVerdicts verdicts = evaluate_client(run, clients[index].username, limits);
    if (!verdicts.sessions[0].damage.empty()) has_damaged_session = true;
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

BacktestOutcome write_backtest_summary(const RunArchive& archive, const std::string& stop_reason, FirmOutcome firm) {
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
  outcome.firm = std::move(firm);
  apply_firm_result(outcome);
  std::ranges::copy(outcome.firm.notices, std::back_inserter(lines));
  if (const std::string warning = outcome.tape_end.format_warning(); !warning.empty())
    lines.push_back("Warning: " + warning);
  std::string text;
  for (const std::string& line : lines) text += fmt::format("{}\n", make_printable(line));
  text += fmt::format("{}\n", kBacktestDurability);
  write_summary(archive, summaries, outcome, text);
  return {outcome.result, text};
}

}  // namespace lomond
