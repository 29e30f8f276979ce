#include "parity/report/run_description.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "parity/stored_run/run_reader.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

void write_run_identity(JsonWriter& json, const RunArchive& archive) {
  const RunRecord& record = archive.get_record();
  json.write_value("tape", Path(record.spec.tape_path).filename().string());
  if (record.tape_hash) json.write_value("tape_hash", fmt::format("{:016x}", *record.tape_hash));
  json.write_value("seed", record.spec.seed);
  json.write_value("clock", record.spec.clock == ClockMode::kWall ? "wall" : "virtual");
  json.write_value("build", fmt::format("{:016x}", record.program_hash));
  if (record.has_mixed_builds) json.write_value("has_mixed_builds", true);
  if (record.start_time != 0) json.write_value("start_time", fmt::format("{:%FT%TZ}", fmt::gmtime(record.start_time)));
  std::vector<Annotation> failures = archive.read_annotations();
  std::erase_if(failures, [](const Annotation& annotation) { return annotation.get_failed_node().empty(); });
  json.write_objects("node_failures", failures, [&](const Annotation& failure) {
    json.write_value("node", failure.get_failed_node());
    json.write_value("timestamp", failure.time);
    json.write_value("text", failure.text);
  });
}

void write_run_end(JsonWriter& json, const RunOutcome& outcome) {
  const auto& [time, is_complete, raised_timestamp_count] = outcome.tape_end;
  json.write_value("tape_end_time", time ? Cell(*time) : Cell());
  json.write_value("is_tape_complete", is_complete ? Cell(*is_complete) : Cell());
  json.write_count("raised_timestamp_count", time ? std::optional(raised_timestamp_count) : std::nullopt);
  json.write_value("is_final", outcome.is_final);
  json.write_objects("session_warnings", outcome.session_warnings, [&](const SessionWarning& warning) {
    json.write_value("strategy", warning.strategy_name);
    json.write_value("text", warning.text);
  });
  if (!outcome.stop_reason.empty()) json.write_value("stop_reason", outcome.stop_reason);
}

void write_previous_run(JsonWriter& json, const RunOutcome& outcome) {
  std::set<std::string> absent_names;
  for (const StrategyOutcome& strategy : outcome.previous->strategies) absent_names.insert(strategy.name);
  for (const StrategyOutcome& strategy : outcome.strategies) absent_names.erase(strategy.name);
  json.write_value("directory", outcome.previous->directory);
  json.write_value("result", get_result_name(outcome.previous->result));
  json.write_array("absent_strategies", absent_names, [&](const std::string& name) { json.write_value({}, name); });
}

}  // namespace

std::vector<SessionWarning> read_session_warnings(const RunArchive& archive) {
  std::map<std::string, std::pair<std::string, std::string>> sessions;  // By stream: the strategy and the path.
  for (const StrategySpec& strategy : archive.get_spec().strategies) {
    const std::string& name = strategy.sim.strategy.name;
    for (const auto& paths : {kPathNames, kCheckPathNames}) {
      for (const char* path : paths) sessions[get_session_stream(path, name)] = {name, path};
    }
  }
  std::map<std::pair<std::string, std::string>, std::set<std::string>> paths;  // By strategy and text.
  for (const Annotation& annotation : archive.read_annotations()) {
    const std::size_t separator = annotation.text.find(": ");
    const auto session = sessions.find(annotation.text.substr(0, separator));
    if (separator != std::string::npos && session != sessions.end())
      paths[{session->second.first, annotation.text.substr(separator + 2)}].insert(session->second.second);
  }
  std::vector<SessionWarning> warnings;
  for (const auto& [key, names] : paths)
    warnings.push_back({key.first, fmt::format("In {}, {}.", fmt::join(names, ", "), key.second)});
  return warnings;
}

void write_run_members(JsonWriter& json, const RunArchive& archive, const RunOutcome& outcome) {
  json.write_value("result", get_result_name(outcome.result));
  json.write_object("run", [&] {
    write_run_identity(json, archive);
    write_run_end(json, outcome);
  });
  if (outcome.previous != nullptr) json.write_object("previous", [&] { write_previous_run(json, outcome); });
  if (!outcome.previous_error.empty()) json.write_value("previous_error", outcome.previous_error);
  if (!outcome.firm.totals_json.empty()) json.write_json("portfolio", outcome.firm.totals_json);
  json.write_array("firm_notices", outcome.firm.notices, [&](const std::string& text) { json.write_value({}, text); });
  json.write_object("counters", [&] {
    for (const CounterValue& counter : outcome.counters) json.write_value(counter.name, counter.value);
  });
}

}  // namespace lomond
