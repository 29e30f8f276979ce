#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "parity/report/previous_run.h"

namespace lomond {
namespace {

Verdict parse_verdict(const std::string& name) {
  const auto* const entry = std::ranges::find(kVerdictNames, name);
  if (entry == kVerdictNames.end()) throw Error("'{}' is not a verdict", name);
  return static_cast<Verdict>(entry - kVerdictNames.begin());
}

RunResult parse_result(const std::string& name) {
  for (const RunResult result : {RunResult::kPassed, RunResult::kIncomplete, RunResult::kFailed}) {
    if (name == get_result_name(result)) return result;
  }
  throw Error("'{}' is not a result", name);
}

BreachOutcome parse_breach(const nlohmann::json& entry) {
  LimitId id{entry.at("key").get<std::string>()};
  if (!id.is_difference()) id.path = entry.value("path", "");
  id.symbol = entry.value("symbol", "");
  id.name = entry.value("name", "");
  const auto parse_amount = [&](const char* key) -> std::int64_t {
    return std::llround(entry.at(key).get<double>() * static_cast<double>(id.is_in_dollars() ? kDollar : 1));
  };
  BreachOutcome breach{id, parse_amount("limit"), parse_amount("value")};
  breach.unlisted_symbols = entry.value("unlisted_symbols", std::vector<std::string>());
  // Summaries of earlier releases only count them.
  if (breach.unlisted_symbols->empty() && entry.value("description", "").ends_with("symbols exceeded this limit."))
    breach.unlisted_symbols.reset();
  return breach;
}

StrategyOutcome parse_strategy_outcome(const nlohmann::json& entry) {
  StrategyOutcome strategy{entry.at("name").get<std::string>()};
  for (const std::string_view key : {kSimVsLive, kLiveVsReplay, kLiveVsAudit}) {
    if (entry.contains(key))
      strategy.verdicts.push_back({std::string(key), parse_verdict(entry.at(key).at("verdict").get<std::string>())});
  }
  for (const char* path : kPathNames) {
    if (!entry.contains(path) || !entry.at(path).contains("halt")) continue;
    const nlohmann::json& halt = entry.at(path).at("halt");
    const std::string source = halt.value("/input/source"_json_pointer, "");
    strategy.halts.push_back({path, make_halt_signature(halt.value("cause", ""), halt.value("reason", ""), source),
                              halt.value("event_index", std::uint64_t{0})});
  }
  for (const nlohmann::json& breach : entry.value("limit_breaches", nlohmann::json::array()))
    strategy.breaches.push_back(parse_breach(breach));
  if (entry.contains("deviation")) {
    strategy.deviation.emplace();
    for (const nlohmann::json& measure : entry.at("deviation").at("measures"))
      strategy.deviation->measures.push_back({.name = measure.at("name"), .raw_score = measure.at("raw_score")});
  }
  // Summaries of earlier releases do not name the limit.
  if (strategy.breaches.empty() && entry.value("is_limit_exceeded", false)) strategy.breaches.emplace_back();
  strategy.build = entry.value("build", "");
  strategy.parameters_hash = entry.value("parameters_hash", "");
  strategy.is_evaluated = entry.value("is_evaluated", true);
  return strategy;
}

}  // namespace

StoredOutcome read_stored_outcome(const Path& directory) {
  const Path path = directory / kSummaryFile;
  if (!std::filesystem::is_regular_file(path))
    throw InputError("{} is not the output directory of a finished run: it has no {}", directory.string(),
                     kSummaryFile);
  StoredOutcome outcome{std::filesystem::absolute(directory)};
  try {
    const nlohmann::json summary = nlohmann::json::parse(read_file(path));
    if (const auto version = summary.at("format_version").get<std::int64_t>(); version != kSummaryFormatVersion)
      throw Error("it has format version {}; expected {}", version, kSummaryFormatVersion);
    for (const nlohmann::json& entry : summary.at("strategies")) {
      const StrategyOutcome strategy = parse_strategy_outcome(entry);
      const bool is_halted_backtest = strategy.verdicts.empty() && entry.at("sim").at("pnl").is_null();
      if (is_halted_backtest) outcome.result = std::max(outcome.result, RunResult::kIncomplete);
      outcome.result = std::max(outcome.result, strategy.get_result());
      outcome.strategies.push_back(strategy);
    }
    // A run can be incomplete although none of its strategies is. The oldest summaries have only the strategies.
    if (summary.contains("result")) outcome.result = parse_result(summary.at("result"));
    const nlohmann::json run = summary.value("run", nlohmann::json::object());
    // The build that started such a run need not be the one that gave its results.
    if (!run.value("has_mixed_builds", false)) outcome.program_build = run.value("build", "");
    if (run.contains("is_final")) outcome.is_final = run.at("is_final").get<bool>();
  } catch (const std::exception& error) {
    throw InputError("cannot read {}: {}", path.string(), error.what());
  }
  return outcome;
}

StoredOutcome read_available_outcome(const Path& directory) {
  std::ifstream lines(directory / kEarlyVerdictsFile);
  if (!lines || std::filesystem::exists(directory / kSummaryFile)) return read_stored_outcome(directory);
  StoredOutcome outcome{
      .directory = std::filesystem::absolute(directory), .result = RunResult::kIncomplete, .has_all_strategies = false};
  try {
    // A launcher that was killed can leave a last line without its end.
    for (std::string line; std::getline(lines, line) && !lines.eof();) {
      outcome.strategies.push_back(parse_strategy_outcome(nlohmann::json::parse(line)));
      outcome.result = std::max(outcome.result, outcome.strategies.back().get_result());
    }
  } catch (const std::exception& error) {
    throw InputError("cannot read {}: {}", (directory / kEarlyVerdictsFile).string(), error.what());
  }
  return outcome;
}

}  // namespace lomond
