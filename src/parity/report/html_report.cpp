#include "parity/report/html_report.h"

#include <set>

#include "parity/report/comparison_output.h"
#include "parity/report/run_description.h"
#include "parity/report/template.h"

namespace lomond {
namespace {

void write_timeline_event(JsonWriter& json, const SessionEvent& event) {
  json.write_value("description", describe_event(event));
  json.write_value("kind", event.is_fill() ? "fill" : event.arrival_time ? "order" : "report");
  json.write_value("strategy_time", event.time);
  json.write_value("venue_time", event.arrival_time ? *event.arrival_time : event.get_report()->report.timestamp);
}

void write_timelines(JsonWriter& json, const TradingDifference& trading) {
  json.write_value("split_time", trading.split_time);
  json.write_array("sides", trading.timelines, [&](const std::vector<SessionEvent>& events) {
    json.write_objects({}, events, [&](const SessionEvent& event) { write_timeline_event(json, event); });
  });
}

// Three numbers per sample: milliseconds since midnight, position and P&L.
void write_series(JsonWriter& json, const SessionScan& session) {
  json.write_array(session.path, session.fills.samples, [&](const FillSample& sample) {
    json.write_value({}, sample.time / kMillisecond);
    json.write_value({}, sample.position);
    json.write_dollars({}, sample.profit);
  });
}

void write_overview_row(JsonWriter& json, const StrategyOutcome& strategy) {
  json.write_value("name", strategy.name);
  for (const VerdictOutcome& verdict : strategy.verdicts)
    json.write_value(verdict.key, get_verdict_name(verdict.verdict));
  json.write_dollars("pnl_difference", strategy.pnl_difference);
  json.write_value("peak_position", strategy.peak_position);
  json.write_value("peak_open_orders", strategy.peak_open_orders);
  json.write_value("peak_position_difference", strategy.peak_position_difference);
  json.write_value("is_limit_exceeded", strategy.is_limit_exceeded());
  json.write_value("has_failed_check", strategy.has_failed_check());
  json.write_value("has_warning", !strategy.warnings.empty());
  if (strategy.change) json.write_value("change", get_change_name(*strategy.change));
}

std::string format_data_element(std::string_view id, const auto& write_members) {
  std::string text = fmt::format(R"(<script type="application/json" id="{}">)", id);
  JsonWriter json(text);
  json.write_object({}, [&] { write_members(json); });
  return text + "</script>\n";
}

}  // namespace

std::string format_report_section(const StrategyVerdicts& strategy, std::string_view summary) {
  // A strategy name has no characters that HTML treats specially.
  return format_data_element("strategy-" + strategy.outcome.name, [&](JsonWriter& json) {
    json.write_json("summary", summary);
    json.write_value("starting_position", strategy.sessions[0].fills.starting_position);
    json.write_object("series", [&] {
      for (const SessionScan& session : strategy.sessions) {
        if (session.path != "replay") write_series(json, session);
      }
    });
    json.write_object("timelines", [&] {
      for (std::size_t index = 0; index < strategy.comparisons.size(); ++index) {
        json.write_object(strategy.outcome.verdicts[index].key,
                          [&] { write_timelines(json, strategy.comparisons[index].trading); });
      }
    });
  });
}

void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const StrategyResult> results) {
  std::string data = format_data_element("run", [&](JsonWriter& json) {
    json.write_value("directory", archive.get_directory().string());
    // A JavaScript number cannot hold every seed.
    json.write_value("seed", std::to_string(archive.get_spec().seed));
    write_run_members(json, archive, outcome);
    std::set<std::string> builds;
    for (const StrategySpec& strategy : archive.get_spec().strategies) builds.insert(strategy.sim.strategy.build);
    json.write_array("builds", builds, [&](const std::string& build) { json.write_value({}, build); });
    json.write_objects("strategies", outcome.strategies,
                       [&](const StrategyOutcome& row) { write_overview_row(json, row); });
  });
  for (const StrategyResult& result : results) data += result.report_section;
  replace_file(archive.get_directory() / "report.html", fill_report_template(data));
}

}  // namespace lomond
