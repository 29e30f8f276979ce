#include "parity/report/strategy_result.h"

#include "parity/report/comparison_output.h"
#include "parity/report/deviation.h"
#include "parity/report/html_report.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

std::uint64_t count_orders_ended_by_halt(const SessionScan& session) {
  DeliveredTradingReader reader(session);
  while (reader.read_event() != nullptr) {
  }
  return reader.add_halt_reports();
}

std::optional<std::int64_t> find_first_recomputed_event(std::span<const SessionScan> sessions) {
  std::optional<std::int64_t> first_index;
  for (const SessionScan& session : sessions) {
    if (!session.end || !session.end->recomputed_from_event) continue;
    first_index =
        std::min(static_cast<std::int64_t>(*session.end->recomputed_from_event), first_index.value_or(INT64_MAX));
  }
  return first_index;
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
    json.write_count("recomputed_from_event", find_first_recomputed_event(result.sessions));
    json.write_count("peak_position_difference", outcome.peak_position_difference);
    if (outcome.deviation) json.write_object("deviation", [&] { write_deviation_members(json, *outcome.deviation); });
    write_breach_members(json, result.limits.breaches, outcome);
    for (const SessionScan& session : result.sessions)
      json.write_object(session.path, [&] { write_totals_members(json, session); });
  });
  return text;
}

}  // namespace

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

StrategyResult format_result(const StrategyVerdicts& verdicts) {
  const std::string summary = format_summary_entry(verdicts);
  return {.outcome = verdicts.outcome,
          .summary = summary,
          .report_section = format_report_section(verdicts, summary),
          .has_read_error = std::ranges::any_of(verdicts.comparisons, &Comparison::has_read_error)};
}

}  // namespace lomond
