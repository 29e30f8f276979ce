#include "parity/html_report.h"

#include "parity/comparison_output.h"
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
  json.write_value("sim_vs_live", get_verdict_name(strategy.sim_vs_live));
  json.write_value("live_vs_replay", get_verdict_name(strategy.live_vs_replay));
  json.write_dollars("pnl_difference", strategy.pnl_difference);
  json.write_value("is_limit_exceeded", strategy.is_limit_exceeded);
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
    json.write_value("starting_position", strategy.sim_and_live.sessions[0].fills.starting_position);
    json.write_object("series", [&] {
      for (const SessionScan& session : strategy.sim_and_live.sessions) write_series(json, session);
    });
    json.write_object("timelines", [&] {
      json.write_object("sim_vs_live", [&] { write_timelines(json, strategy.sim_vs_live.trading); });
      json.write_object("live_vs_replay", [&] { write_timelines(json, strategy.live_vs_replay.trading); });
    });
  });
}

void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const StrategyResult> results) {
  std::string data = format_data_element("run", [&](JsonWriter& json) {
    json.write_value("directory", archive.get_directory().string());
    json.write_value("tape", Path(archive.get_spec().tape_path).filename().string());
    json.write_value("seed", std::to_string(archive.get_spec().seed));
    json.write_value("clock", archive.get_spec().clock == ClockMode::kWall ? "wall clock" : "virtual time");
    json.write_object("counters", [&] {
      for (const CounterValue& counter : outcome.counters) json.write_value(counter.name, counter.value);
    });
    json.write_objects("strategies", outcome.strategies,
                       [&](const StrategyOutcome& row) { write_overview_row(json, row); });
  });
  for (const StrategyResult& result : results) data += result.report_section;
  replace_file(archive.get_directory() / "report.html", fill_report_template(data));
}

}  // namespace lomond
