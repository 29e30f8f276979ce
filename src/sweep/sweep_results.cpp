#include "sweep/sweep_results.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/embedded_file.h"
#include "parity/report/template.h"

namespace lomond {

LOMOND_EMBED_FILE(kSweepPage, "src/sweep/page/sweep.html");
LOMOND_EMBED_FILE(kSweepScript, "src/sweep/page/sweep.js");

namespace {

using Json = nlohmann::ordered_json;

constexpr int kSweepFormatVersion = 1;
constexpr std::size_t kMaxTableRowCount = 30;

struct RunCounts {
  std::size_t run_count = 0;  // With a verdict.
  std::size_t failed_run_count = 0;

  void add_result(RunResult result) {
    ++run_count;
    failed_run_count += result == RunResult::kFailed ? 1 : 0;
  }

  Json format_json(Json key) const {
    key.update(Json{{"run_count", run_count}, {"failed_run_count", failed_run_count}});
    return key;
  }
};

struct StrategyTotals {
  const StrategySpec* spec = nullptr;
  std::string identity;  // Of its code and settings in its first run.
  RunCounts counts;
  std::map<std::string, RunCounts> tapes;
  std::map<std::uint64_t, RunCounts> seeds;
  std::vector<double> profits;
  Json failed_runs = Json::array();
};

// Returns the part of the name that the spec's environment lists have added.
std::string get_latency_name(const StrategySpec& strategy) {
  const StrategyConfig& config = strategy.live.strategy;
  if (config.random_name.empty()) return "";
  return config.name.starts_with(config.random_name + "-") ? config.name.substr(config.random_name.size() + 1)
                                                           : config.name;
}

std::string describe_failure(const StrategyOutcome& outcome) {
  if (is_real_divergence(outcome.get_severest_verdict()))
    return std::string(get_verdict_name(outcome.get_severest_verdict()));
  return outcome.has_failed_check() ? "check" : "limit";
}

Json summarize_profits(std::vector<double> profits) {
  if (profits.empty()) return nullptr;
  std::ranges::sort(profits);
  const auto count = static_cast<double>(profits.size());
  const double mean = std::accumulate(profits.begin(), profits.end(), 0.0) / count;
  double square_sum = 0;
  for (const double profit : profits) square_sum += (profit - mean) * (profit - mean);
  const auto round_dollars = [](double dollars) { return std::round(dollars * 1e4) / 1e4; };
  return {{"min", profits.front()},
          {"median", round_dollars((profits[(profits.size() - 1) / 2] + profits[profits.size() / 2]) / 2)},
          {"max", profits.back()},
          {"mean", round_dollars(mean)},
          {"standard_deviation", count > 1 ? Json(round_dollars(std::sqrt(square_sum / (count - 1)))) : Json()}};
}

template <typename Key>
Json format_counts(const char* key_name, const std::map<Key, RunCounts>& counts) {
  Json rows = Json::array();
  for (const auto& [key, count] : counts) rows.push_back(count.format_json({{key_name, key}}));
  return rows;
}

class SweepTotals {
 public:
  explicit SweepTotals(const RunSpec& spec) {
    for (const StrategySpec& strategy : spec.strategies) strategies_[strategy.sim.strategy.name].spec = &strategy;
  }

  void add_run(const Path& sweep_directory, const PlannedRun& run, const RunReport& report) {
    RunResult result = RunResult::kIncomplete;
    std::string message = report.message;
    bool has_report = false;
    const Path directory = sweep_directory / run.get_directory();
    try {
      if (report.end == RunEnd::kEnded && std::filesystem::exists(directory / kSummaryFile)) {
        result = add_summary(directory, run, message);
        has_report = true;
      }
    } catch (const InputError& error) {
      message = error.what();
    }
    result_ = std::max(result_, result);
    runs_.push_back({{"tape", run.tape_name},
                     {"tape_path", run.tape.string()},
                     {"seed", run.seed},
                     {"directory", run.get_directory().string()},
                     {"result", get_result_name(result)},
                     {"has_report", has_report},
                     {"message", message}});
  }

  RunResult get_result() const { return result_; }

  Json format_json() const {
    Json strategies = Json::array();
    for (const StrategyTotals* totals : rank_strategies()) {
      Json row = totals->counts.format_json({{"name", totals->spec->sim.strategy.name},
                                             {"base_name", totals->spec->base_name},
                                             {"latency", get_latency_name(*totals->spec)}});
      row.update(Json{{"incomplete_run_count", runs_.size() - totals->counts.run_count},
                      {"pnl", summarize_profits(totals->profits)},
                      {"tapes", format_counts("tape", totals->tapes)},
                      {"seeds", format_counts("seed", totals->seeds)},
                      {"failed_runs", totals->failed_runs}});
      strategies.push_back(std::move(row));
    }
    return {{"format_version", kSweepFormatVersion},
            {"result", get_result_name(result_)},
            {"runs", runs_},
            {"strategies", std::move(strategies)}};
  }

  std::string format_table() const {
    const std::vector<const StrategyTotals*> ranking = rank_strategies();
    std::size_t width = 8;
    for (const auto& [name, totals] : strategies_) width = std::max(width, name.size());
    constexpr std::string_view kRow = "{:<{}}  {:>6}  {:>6}  {:>10}  {:>12}  {:>12}  {:>12}\n";
    std::string text = fmt::format(kRow, "strategy", width, "runs", "failed", "incomplete", "min P&L", "median", "max");
    for (const StrategyTotals* totals : std::span(ranking).first(std::min(ranking.size(), kMaxTableRowCount))) {
      const Json profits = summarize_profits(totals->profits);
      const auto format_profit = [&](const char* key) {
        return profits.is_null() ? "-" : fmt::format("{:.2f}", profits.at(key).get<double>());
      };
      text += fmt::format(kRow, totals->spec->sim.strategy.name, width, totals->counts.run_count,
                          totals->counts.failed_run_count, runs_.size() - totals->counts.run_count,
                          format_profit("min"), format_profit("median"), format_profit("max"));
    }
    if (ranking.size() > kMaxTableRowCount) text += fmt::format("and {} more\n", ranking.size() - kMaxTableRowCount);
    if (!firm_notices_.empty()) text += firm_notices_.front();
    if (firm_notices_.size() > 1)
      text += fmt::format("The report has such notices for {} more runs.\n", firm_notices_.size() - 1);
    return text + fmt::format("Result: {}\n", get_result_name(result_));
  }

 private:
  RunResult add_summary(const Path& directory, const PlannedRun& run, std::string& message) {
    const StoredOutcome outcome = read_stored_outcome(directory);
    const auto summary = nlohmann::json::parse(read_file(directory / kSummaryFile));
    RunResult run_result = outcome.result;
    // No strategy's row shows a breach of the firm's limits.
    if (const auto notices = summary.value("firm_notices", std::vector<std::string>());
        !notices.empty() && run_result != RunResult::kPassed) {
      message = notices.front();
      firm_notices_.push_back(fmt::format("{} with seed {}: {}\n", run.tape_name, run.seed, message));
    }
    for (std::size_t index = 0; index < outcome.strategies.size(); ++index) {
      const StrategyOutcome& strategy = outcome.strategies[index];
      const RunResult result = strategy.get_result();
      const auto entry = strategies_.find(strategy.name);
      if (result == RunResult::kIncomplete || entry == strategies_.end()) continue;
      StrategyTotals& totals = entry->second;
      const std::string identity = strategy.build + strategy.parameters_hash;
      if (totals.identity.empty()) totals.identity = identity;
      if (identity != totals.identity) {
        message =
            fmt::format("{} is not counted, because its files or parameters changed during the sweep", strategy.name);
        run_result = std::max(run_result, RunResult::kIncomplete);
        continue;
      }
      for (RunCounts* counts : {&totals.counts, &totals.tapes[run.tape_name], &totals.seeds[run.seed]})
        counts->add_result(result);
      const nlohmann::json& row = summary.at("strategies").at(index);
      // A halted session's P&L covers only a part of the day.
      if (row.contains("live") && !row["live"].contains("halt") &&
          row["live"].value("pnl", nlohmann::json()).is_number())
        totals.profits.push_back(row["live"]["pnl"]);
      if (result == RunResult::kFailed)
        totals.failed_runs.push_back({{"run_index", runs_.size()}, {"reason", describe_failure(strategy)}});
    }
    return run_result;
  }

  // By failure rate, and then by the number of runs without a verdict.
  std::vector<const StrategyTotals*> rank_strategies() const {
    std::vector<const StrategyTotals*> ranking;
    for (const auto& [name, totals] : strategies_) ranking.push_back(&totals);
    std::ranges::stable_sort(ranking, {}, [](const StrategyTotals* totals) {
      const auto [count, failed_count] = totals->counts;
      return std::pair(-static_cast<double>(failed_count) / static_cast<double>(std::max<std::size_t>(count, 1)),
                       count);
    });
    return ranking;
  }

  std::map<std::string, StrategyTotals> strategies_;
  Json runs_ = Json::array();
  std::vector<std::string> firm_notices_;  // One line for each run.
  RunResult result_ = RunResult::kPassed;
};

}  // namespace

SweepOutcome write_sweep_results(const Path& directory, const RunSpec& spec, std::span<const PlannedRun> runs,
                                 std::span<const RunReport> reports) {
  SweepTotals totals(spec);
  for (std::size_t index = 0; index < runs.size(); ++index) totals.add_run(directory, runs[index], reports[index]);
  const std::string json = totals.format_json().dump(-1, ' ', false, Json::error_handler_t::replace);
  replace_file_durably(directory / "report.html",
                       fill_page_template(kSweepPage, format_data_element("run", json), kSweepScript));
  replace_file_durably(directory / "sweep.json", json + "\n");
  return {totals.get_result(), totals.format_table()};
}

}  // namespace lomond
