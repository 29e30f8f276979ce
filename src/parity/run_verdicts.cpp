#include "parity/run_verdicts.h"

#include <map>

#include "base/parallel.h"
#include "base/units.h"
#include "parity/child_simulator.h"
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

  void add_session(const SessionScan& session) {
    const SessionEnd end = session.end.value_or(SessionEnd());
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

bool exceeds_limits(const Comparison& comparison, const DivergenceLimits& limits) {
  return comparison.verdict == Verdict::kEnvironment &&
         (std::abs(comparison.trading.position->quantity) > limits.max_position_difference.value_or(INT64_MAX) ||
          std::abs(*comparison.trading.profit) > limits.max_pnl_difference.value_or(INT64_MAX));
}

StrategyVerdicts judge_strategy(const RunReader& run, const StrategySpec& strategy, std::size_t thread_count) {
  const std::string& name = strategy.sim.strategy.name;
  StrategyVerdicts result;
  run_in_parallel(kPathNames.size(), thread_count,
                  [&](std::size_t index) { result.sessions[index] = scan_session(run, kPathNames[index], name); });
  const auto& [sim, live, replay] = result.sessions;
  const Comparison& first = result.sim_vs_live = compare_sessions({&sim, &live}, simulate_in_child_process);
  const Comparison& second = result.live_vs_replay = compare_sessions({&live, &replay}, simulate_in_child_process);
  const Comparison& severe = second.verdict > first.verdict ? second : first;
  result.outcome = {name,
                    first.verdict,
                    second.verdict,
                    first.trading.profit,
                    exceeds_limits(first, strategy.limits),
                    severe.trading.race.empty() ? severe.explanation : severe.trading.race};
  return result;
}

std::string format_summary_entry(const StrategyVerdicts& result) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_value("name", result.outcome.name);
    json.write_object("sim_vs_live", [&] { write_comparison_members(json, result.sim_vs_live); });
    json.write_object("live_vs_replay", [&] { write_comparison_members(json, result.live_vs_replay); });
    json.write_value("is_limit_exceeded", result.outcome.is_limit_exceeded);
    for (const SessionScan& session : result.sessions)
      json.write_object(session.path, [&] { write_totals_members(json, session); });
  });
  return text;
}

Verdict get_severest_verdict(const StrategyOutcome& strategy) {
  return std::max(strategy.sim_vs_live, strategy.live_vs_replay);
}

auto get_importance(const StrategyOutcome& strategy) {
  const Verdict verdict = get_severest_verdict(strategy);
  return std::tuple(is_real_divergence(verdict), strategy.is_limit_exceeded, verdict == Verdict::kIncomplete,
                    std::abs(strategy.pnl_difference.value_or(0)), verdict);
}

}  // namespace

RunOutcome judge_run(const RunArchive& archive, std::span<const CounterValue> physical_counters) {
  const RunReader run(archive);
  const std::vector<StrategySpec>& strategies = archive.get_spec().strategies;
  RunCounters counters(physical_counters);
  RunOutcome outcome{.strategies = std::vector<StrategyOutcome>(strategies.size())};
  std::vector<std::string> summaries(strategies.size());
  std::vector<std::string> report_sections(strategies.size());
  run_in_parallel(strategies.size(), get_core_count(), [&](std::size_t index) {
    const StrategyVerdicts result = judge_strategy(run, strategies[index], get_core_count() / strategies.size());
    counters.add_session(result.sessions[1]);
    outcome.strategies[index] = result.outcome;
    summaries[index] = format_summary_entry(result);
    report_sections[index] = format_report_section(result, summaries[index]);
  });
  std::ranges::stable_sort(outcome.strategies, std::greater(), get_importance);
  for (const StrategyOutcome& strategy : outcome.strategies) {
    outcome.has_divergence |= is_real_divergence(get_severest_verdict(strategy)) || strategy.is_limit_exceeded;
    outcome.has_incomplete |=
        strategy.sim_vs_live == Verdict::kIncomplete || strategy.live_vs_replay == Verdict::kIncomplete;
  }
  outcome.counters = counters.get_values();
  write_html_report(archive, outcome, report_sections);
  write_summary(archive, summaries, outcome);
  return outcome;
}

void print_verdict_table(const RunOutcome& outcome) {
  constexpr std::size_t kMaxRowCount = 20;
  const auto rows = std::span(outcome.strategies).first(std::min(outcome.strategies.size(), kMaxRowCount));
  std::size_t name_width = 8;
  for (const StrategyOutcome& row : rows) name_width = std::max(name_width, row.name.size());
  const auto print_row = [&](const auto& name, const auto&... cells) {
    fmt::print("{:{}}  {:11}  {:14}  {:>14}{}\n", name, name_width, cells...);
  };
  print_row("strategy", "sim vs live", "live vs replay", "P&L difference", "");
  for (const StrategyOutcome& row : rows) {
    print_row(row.name, get_verdict_name(row.sim_vs_live), get_verdict_name(row.live_vs_replay),
              row.pnl_difference ? format_price(*row.pnl_difference) : "-",
              row.is_limit_exceeded ? "  limit exceeded" : "");
    if (get_severest_verdict(row) != Verdict::kIdentical) fmt::print("    {}\n", make_printable(row.explanation));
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
  std::atomic<bool> has_incomplete = false;
  std::vector<std::string> summaries(strategies.size());
  std::vector<std::string> lines(strategies.size());
  run_in_parallel(strategies.size(), get_core_count(), [&](std::size_t index) {
    const SessionScan session = scan_session(run, "sim", strategies[index].sim.strategy.name);
    counters.add_session(session);
    JsonWriter json(summaries[index]);
    json.write_object({}, [&] {
      json.write_value("name", session.strategy_name);
      json.write_object("sim", [&] { write_totals_members(json, session); });
    });
    if (!session.is_complete()) has_incomplete = true;
    lines[index] = session.is_complete()
                       ? fmt::format("{}: P&L {}, {} order messages, {} fills", session.strategy_name,
                                     format_price(session.end->profit), session.end->totals.order_messages,
                                     session.end->totals.fills)
                       : fmt::format("{}: {}", session.strategy_name, session.explain_incompleteness());
  });
  RunOutcome outcome{.has_incomplete = has_incomplete, .counters = counters.get_values()};
  write_summary(archive, summaries, outcome);
  for (const std::string& line : lines) fmt::print("{}\n", make_printable(line));
  fmt::print("{}\n", kBacktestDurability);
  return outcome;
}

}  // namespace lomond
