#include "parity/report/html_report.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/profiling/profile_file.h"
#include "parity/compare/halt_cause.h"
#include "parity/report/comparison_output.h"
#include "parity/report/deviation.h"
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

void write_timelines(JsonWriter& json, Timestamp split_time, std::span<const std::vector<SessionEvent>> timelines) {
  json.write_value("split_time", split_time);
  json.write_array("sides", timelines, [&](const std::vector<SessionEvent>& events) {
    json.write_objects({}, events, [&](const SessionEvent& event) { write_timeline_event(json, event); });
  });
}

void write_series(JsonWriter& json, const SessionScan& session) {
  json.write_array(session.path, session.fills.samples, [&](const FillSample& sample) {
    const auto cells = std::to_array<Cell>({sample.time / kMillisecond, sample.position, Dollars{sample.profit},
                                            sample.lowest_position, sample.highest_position});
    json.write_array({}, cells, [&](const Cell& cell) { json.write_value({}, cell); });
  });
}

// Writes the limit of all symbols, and those of single symbols unless many of them held.
void write_position_limits(JsonWriter& json, const StrategyVerdicts& strategy) {
  constexpr std::size_t kMaxPlottedSymbolCount = 3;
  std::vector<SymbolLimit> limits = strategy.spec_limits.max_peak_positions;
  std::erase_if(limits, [&](const SymbolLimit& limit) {
    return std::ranges::none_of(strategy.sessions, [&](const SessionScan& session) {
      return session.fills.holdings.contains(limit.symbol.get_bits());
    });
  });
  if (limits.size() > kMaxPlottedSymbolCount) {
    std::erase_if(limits, [&](const SymbolLimit& limit) {
      return std::ranges::none_of(strategy.outcome.breaches, [&](const BreachOutcome& breach) {
        return breach.id.symbol == limit.symbol.get_text();
      });
    });
  }
  if (const auto limit = strategy.spec_limits.max_peak_position) limits.push_back({Symbol(), *limit});
  json.write_objects("position_limits", limits, [&](const SymbolLimit& limit) {
    const auto& [symbol, quantity] = limit;
    if (symbol != Symbol()) json.write_value("symbol", symbol.get_text());
    json.write_value("value", quantity);
  });
}

void write_breach_context(JsonWriter& json, const LimitBreach& breach) {
  const EventContext& context = breach.context;
  write_context_members(json, context);
  if (context.race) {
    json.write_object("race", [&] {
      json.write_value("description", context.race->description);
      if (const auto index = context.race->report.event_index) json.write_value("event_index", *index);
    });
  }
  if (context.timeline.empty()) return;
  json.write_object("timelines",
                    [&] { write_timelines(json, breach.first_breach->event->time, {&context.timeline, 1}); });
}

void write_overview_row(JsonWriter& json, const StrategyOutcome& strategy) {
  json.write_value("name", strategy.name);
  for (const VerdictOutcome& verdict : strategy.verdicts)
    json.write_value(verdict.key, get_verdict_name(verdict.verdict));
  json.write_dollars("pnl_difference", strategy.pnl_difference);
  json.write_count("peak_position", strategy.peak_position);
  json.write_count("peak_open_orders", strategy.peak_open_orders);
  json.write_count("peak_position_difference", strategy.peak_position_difference);
  if (strategy.deviation) json.write_value("deviation", make_score_cell(strategy.deviation->score));
  json.write_value("is_limit_exceeded", strategy.is_limit_exceeded());
  json.write_value("has_failed_check", strategy.has_failed_check());
  json.write_value("has_warning", !strategy.warnings.empty());
  if (strategy.change) json.write_value("change", get_change_name(*strategy.change));
}

std::string format_object_element(std::string_view id, const auto& write_members) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] { write_members(json); });
  return format_data_element(id, std::move(text));
}

// No result depends on the profile, so the report omits one that is missing or damaged.
std::string format_profile_element(const Path& path) {
  const auto profile = nlohmann::json::parse(std::filesystem::exists(path) ? read_file(path) : "", nullptr, false);
  if (!profile.is_object()) return "";
  return format_data_element("profile", profile.dump());
}

std::string format_run_id(const RunArchive& archive) { return fmt::format("{:016x}", archive.get_record().run_id); }

}  // namespace

std::string format_report_section(const StrategyVerdicts& strategy, std::string_view summary) {
  // A strategy name has no characters that HTML treats specially.
  return format_object_element("strategy-" + strategy.outcome.name, [&](JsonWriter& json) {
    json.write_json("summary", summary);
    json.write_value("starting_position", strategy.sessions[0].fills.starting_position);
    json.write_value("has_spec_error", strategy.has_spec_error);
    write_position_limits(json, strategy);
    json.write_objects("breach_contexts", strategy.limits.breaches,
                       [&](const LimitBreach& breach) { write_breach_context(json, breach); });
    json.write_object("halt_summaries", [&] {
      for (const SessionScan& session : strategy.sessions) {
        if (const Halt* halt = session.get_halt())
          json.write_value(session.path, summarize_halt_reason(halt->reason, false));
      }
    });
    json.write_object("series", [&] {
      for (const SessionScan& session : strategy.sessions) {
        if (session.path != "replay") write_series(json, session);
      }
    });
    json.write_object("timelines", [&] {
      for (std::size_t index = 0; index < strategy.comparisons.size(); ++index) {
        const TradingDifference& trading = strategy.comparisons[index].trading;
        json.write_object(strategy.outcome.verdicts[index].key,
                          [&] { write_timelines(json, trading.split_time, trading.timelines); });
      }
    });
  });
}

void write_html_report(const RunArchive& archive, const RunOutcome& outcome, std::span<const StrategyResult> results) {
  std::string data = format_object_element("run", [&](JsonWriter& json) {
    json.write_value("directory", archive.get_directory().string());
    json.write_value("run_id", format_run_id(archive));
    json.write_value("unusual_deviation", make_score_cell(kUnusualDeviation));
    // A JavaScript number cannot hold every seed.
    json.write_value("seed", std::to_string(archive.get_spec().seed));
    write_run_members(json, archive, outcome);
    std::set<std::string> builds;
    for (const StrategySpec& strategy : archive.get_spec().strategies) builds.insert(strategy.sim.strategy.build);
    json.write_array("builds", builds, [&](const std::string& build) { json.write_value({}, build); });
    json.write_objects("strategies", outcome.strategies,
                       [&](const StrategyOutcome& row) { write_overview_row(json, row); });
  });
  data += format_profile_element(archive.get_directory() / kProfileFile);
  if (!outcome.firm.report_json.empty()) data += format_data_element("portfolio", outcome.firm.report_json);
  for (const StrategyResult& result : results) data += result.report_section;
  replace_file_durably(archive.get_directory() / "report.html", fill_report_template(data));
}

Path find_run_of_report(const Path& report_path) {
  const std::string page = read_file(report_path);
  const std::string tag = format_data_start_tag("run");
  const std::size_t start = std::min(page.size(), std::min(page.find(tag), page.size()) + tag.size());
  const auto run = nlohmann::json::parse(page.substr(start, page.find("</script>", start) - start), nullptr, false);
  const auto get_text = [&](const char* key) {
    if (!run.contains(key) || !run[key].is_string())
      throw InputError("{} is not the report of a run", report_path.string());
    return run[key].get<std::string>();
  };
  for (const Path& directory : {std::filesystem::absolute(report_path).parent_path(), Path(get_text("directory"))}) {
    if (std::filesystem::exists(directory / kRunRecordFile) &&
        format_run_id(RunArchive(directory)) == get_text("run_id"))
      return directory;
  }
  throw InputError("the run of {} is neither beside it nor in {}; give its output directory instead",
                   report_path.string(), make_printable(get_text("directory")));
}

}  // namespace lomond
