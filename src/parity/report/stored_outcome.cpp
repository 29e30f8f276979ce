#include <nlohmann/json.hpp>

#include "base/error.h"
#include "parity/report/limit_breach.h"

namespace lomond {
namespace {

Verdict parse_verdict(const std::string& name) {
  const auto* const entry = std::ranges::find(kVerdictNames, name);
  if (entry == kVerdictNames.end()) throw Error("'{}' is not a verdict", name);
  return static_cast<Verdict>(entry - kVerdictNames.begin());
}

StrategyOutcome parse_strategy_outcome(const nlohmann::json& entry) {
  StrategyOutcome strategy{entry.at("name").get<std::string>()};
  for (const std::string_view key : {kSimVsLive, kLiveVsReplay, kLiveVsAudit}) {
    if (entry.contains(key))
      strategy.verdicts.push_back({std::string(key), parse_verdict(entry.at(key).at("verdict").get<std::string>())});
  }
  for (const nlohmann::json& breach : entry.value("limit_breaches", nlohmann::json::array()))
    strategy.breaches.push_back(make_breach_outcome(breach.at("key").get<std::string>(), breach.value("path", "")));
  // Summaries of earlier releases do not name the limit.
  if (strategy.breaches.empty() && entry.value("is_limit_exceeded", false)) strategy.breaches.emplace_back();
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
      outcome.strategies[strategy.name] = strategy;
    }
  } catch (const std::exception& error) {
    throw InputError("cannot read {}: {}", path.string(), error.what());
  }
  return outcome;
}

}  // namespace lomond
