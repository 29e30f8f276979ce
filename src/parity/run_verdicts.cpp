#include "parity/run_verdicts.h"

#include <map>

#include "base/parallel.h"
#include "base/units.h"
#include "parity/child_replayer.h"
#include "parity/comparison_output.h"
#include "parity/html_report.h"
#include "parity/trading_reader.h"

namespace lomond {
namespace {

constexpr std::int64_t kSummaryFormatVersion = 1;
constexpr std::string_view kBacktestDurability =
    "The journal of a backtest is one local copy that is flushed at the end, so it is outside promise P2.";

// Any thread may add to it.
class RunCounters {
 public:
  explicit RunCounters(std::span<const CounterValue> physical_counters) {
    for (const CounterValue& counter : physical_counters) values_[counter.name] = counter.value;
  }

  void add_session(const std::optional<SessionEnd>& session_end) {
    const SessionEnd end = session_end.value_or(SessionEnd());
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
  TradingReader reader(session);
  while (reader.read_event() != nullptr) {
  }
  return reader.add_halt_reports();
}

void write_totals_members(JsonWriter& json, const SessionScan& session) {
  json.write_value("event_count", session.input_count);
  json.write_dollars("pnl", session.get_profit());
  json.write_dollars("fees", session.fills.fees);
  json.write_value("peak_position", session.peak_position.magnitude);
  json.write_value("peak_open_orders", session.peak_open_orders.magnitude);
  if (!session.end) return;
  json.write_value("order_messages", session.end->totals.order_messages);
  json.write_value("fills", session.end->totals.fills);
  json.write_value("cancel_fill_races", session.end->totals.cancel_fill_races);
  if (session.get_halt() == nullptr) return;
  json.write_object("halt", [&] { write_halt_members(json, *session.get_halt()); });
  // The orders of a replay never reach the venue.
  if (session.is_sealed && !session.header->is_replay)
    json.write_value("orders_ended_by_halt", count_orders_ended_by_halt(session));
}

// `strategies` holds one JSON object each. They get one line each.
void write_summary(const RunArchive& archive, std::span<const std::string> strategies, const RunOutcome& outcome) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_value("format_version", kSummaryFormatVersion);
    if (archive.get_record().kind == RunKind::kBacktest) json.write_value("durability", kBacktestDurability);
    json.write_object("counters", [&] {
      for (const CounterValue& counter : outcome.counters) json.write_value(counter.name, counter.value);
    });
    json.write_array("strategies", strategies,
                     [&](const std::string& strategy) { json.write_json({}, "\n" + strategy); });
  });
  replace_file_durably(archive.get_directory() / "summary.json", text + "\n");
}

StrategyVerdicts compare_paths(const RunReader& run, const StrategySpec& strategy, std::size_t thread_count) {
  const std::string& name = strategy.sim.strategy.name;
  StrategyVerdicts result;
  run_in_parallel(2, thread_count, [&](std::size_t index) {
    if (index == 0) result.sim_and_live = scan_sim_and_live(run, name, strategy.limits);
    if (index == 1) result.replay = scan_session(run, "replay", name, &strategy.limits);
  });
  const auto& [sim, live] = result.sim_and_live.sessions;
  const ReconciliationOptions options{replay_in_child_process, &result.replay};
  const Comparison& first = result.sim_vs_live = compare_sessions({&sim, &live}, options);
  const Comparison& second = result.live_vs_replay = compare_sessions({&live, &result.replay}, options);

  find_session_breaches(live, result.breaches);
  if (first.verdict != Verdict::kIdentical) find_session_breaches(sim, result.breaches);
  find_peak_difference_breach(result.sim_and_live, result.breaches);
  find_result_breaches(first, strategy.limits, result.breaches);

  result.outcome = {name,
                    first.verdict,
                    second.verdict,
                    first.trading.profit,
                    result.sim_and_live.peak_position_difference.magnitude,
                    !result.breaches.empty()};
  std::vector<std::string>& explanations = result.outcome.explanations;
  std::ranges::transform(result.breaches, std::back_inserter(explanations), &LimitBreach::description);
  const Comparison& severe = second.verdict > first.verdict ? second : first;
  if (severe.verdict != Verdict::kIdentical)
    explanations.push_back(severe.trading.race.empty() ? severe.explanation : severe.trading.race);
  return result;
}

std::string format_summary_entry(const StrategyVerdicts& result) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_value("name", result.outcome.name);
    json.write_object("sim_vs_live", [&] { write_comparison_members(json, result.sim_vs_live); });
    json.write_object("live_vs_replay", [&] { write_comparison_members(json, result.live_vs_replay); });
    json.write_value("peak_position_difference", result.outcome.peak_position_difference);
    write_breach_members(json, result.breaches);
    for (const SessionScan* session :
         {&result.sim_and_live.sessions[0], &result.sim_and_live.sessions[1], &result.replay})
      json.write_object(session->path, [&] { write_totals_members(json, *session); });
  });
  return text;
}

Verdict get_severest_verdict(const StrategyOutcome& strategy) {
  return std::max(strategy.sim_vs_live, strategy.live_vs_replay);
}

auto get_importance(const StrategyOutcome& strategy) {
  const Verdict verdict = get_severest_verdict(strategy);
  return std::tuple(is_real_divergence(verdict), strategy.is_limit_exceeded, verdict == Verdict::kIncomplete,
                    strategy.peak_position_difference, std::abs(strategy.pnl_difference.value_or(0)), verdict);
}

}  // namespace

StrategyResult judge_strategy(const RunReader& run, const StrategySpec& strategy, std::size_t thread_count) {
  const StrategyVerdicts verdicts = compare_paths(run, strategy, thread_count);
  const std::string summary = format_summary_entry(verdicts);
  return {verdicts.outcome, summary, format_report_section(verdicts, summary), verdicts.sim_and_live.sessions[1].end,
          verdicts.sim_vs_live.has_read_error || verdicts.live_vs_replay.has_read_error};
}

RunOutcome write_run_results(const RunArchive& archive, std::span<const StrategyResult> results,
                             std::span<const CounterValue> physical_counters) {
  RunCounters counters(physical_counters);
  RunOutcome outcome;
  std::vector<std::string> summaries;
  for (const StrategyResult& result : results) {
    counters.add_session(result.live_end);
    outcome.strategies.push_back(result.outcome);
    summaries.push_back(result.summary);
  }
  std::ranges::stable_sort(outcome.strategies, std::greater(), get_importance);
  for (const StrategyOutcome& strategy : outcome.strategies) {
    outcome.has_divergence |= is_real_divergence(get_severest_verdict(strategy)) || strategy.is_limit_exceeded;
    outcome.has_incomplete |=
        strategy.sim_vs_live == Verdict::kIncomplete || strategy.live_vs_replay == Verdict::kIncomplete;
  }
  outcome.counters = counters.get_values();
  write_html_report(archive, outcome, results);
  write_summary(archive, summaries, outcome);
  return outcome;
}

void print_verdict_table(const RunOutcome& outcome) {
  constexpr std::size_t kMaxRowCount = 20;
  const auto rows = std::span(outcome.strategies).first(std::min(outcome.strategies.size(), kMaxRowCount));
  std::size_t name_width = 8;
  for (const StrategyOutcome& row : rows) name_width = std::max(name_width, row.name.size());
  const auto print_row = [&](const auto& name, const auto&... cells) {
    fmt::print("{:{}}  {:11}  {:14}  {:>14}  {:>24}{}\n", name, name_width, cells...);
  };
  print_row("strategy", "sim vs live", "live vs replay", "P&L difference", "peak position difference", "");
  for (const StrategyOutcome& row : rows) {
    print_row(row.name, get_verdict_name(row.sim_vs_live), get_verdict_name(row.live_vs_replay),
              row.pnl_difference ? format_price(*row.pnl_difference) : "-", row.peak_position_difference,
              row.is_limit_exceeded ? "  limit exceeded" : "");
    for (const std::string& explanation : row.explanations) fmt::print("    {}\n", make_printable(explanation));
  }
  if (rows.size() < outcome.strategies.size()) fmt::print("and {} more\n", outcome.strategies.size() - rows.size());
  std::vector<Verdict> verdicts;
  std::ranges::transform(outcome.strategies, std::back_inserter(verdicts), get_severest_verdict);
  fmt::print("{}\n", format_verdict_counts(verdicts));
}

RunOutcome write_backtest_summary(const RunArchive& archive) {
  const RunReader run(archive);
  const std::vector<StrategySpec>& strategies = archive.get_spec().strategies;
  RunCounters counters({});
  std::atomic<bool> has_breach = false;
  std::atomic<bool> has_incomplete = false;
  std::vector<std::string> summaries(strategies.size());
  std::vector<std::string> lines(strategies.size());
  run_in_parallel(strategies.size(), get_core_count(), [&](std::size_t index) {
    const SessionScan session =
        scan_session(run, "sim", strategies[index].sim.strategy.name, &strategies[index].limits);
    counters.add_session(session.end);
    std::vector<LimitBreach> breaches;
    find_session_breaches(session, breaches);
    if (!breaches.empty()) has_breach = true;
    JsonWriter json(summaries[index]);
    json.write_object({}, [&] {
      json.write_value("name", session.strategy_name);
      write_breach_members(json, breaches);
      json.write_object("sim", [&] { write_totals_members(json, session); });
    });
    if (!session.is_complete()) has_incomplete = true;
    lines[index] = session.is_complete()
                       ? fmt::format("{}: P&L {}, {} order messages, {} fills", session.strategy_name,
                                     format_price(session.end->profit), session.end->totals.order_messages,
                                     session.end->totals.fills)
                       : fmt::format("{}: {}", session.strategy_name, session.explain_incompleteness());
    for (const LimitBreach& breach : breaches) lines[index] += "\n    " + breach.description;
  });
  RunOutcome outcome{.has_divergence = has_breach, .has_incomplete = has_incomplete, .counters = counters.get_values()};
  write_summary(archive, summaries, outcome);
  for (const std::string& line : lines) fmt::print("{}\n", make_printable(line));
  fmt::print("{}\n", kBacktestDurability);
  return outcome;
}

}  // namespace lomond
