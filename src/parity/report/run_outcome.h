// What decides whether a run passed, and how that changed since an earlier run.
#pragma once

#include <map>

#include "base/counters.h"
#include "io/file.h"
#include "parity/compare/verdict.h"

namespace lomond {

inline constexpr std::string_view kSummaryFile = "summary.json";
inline constexpr std::int64_t kSummaryFormatVersion = 1;

// The keys of the comparisons in summary.json.
inline constexpr std::string_view kSimVsLive = "sim_vs_live";
inline constexpr std::string_view kLiveVsReplay = "live_vs_replay";
inline constexpr std::string_view kLiveVsAudit = "live_vs_audit";

// Both are in order of increasing importance.
enum class RunResult : std::uint8_t { kPassed, kIncomplete, kFailed };
enum class Change : std::uint8_t { kUnchanged, kFixed, kNew };

std::string_view get_result_name(RunResult result);
std::string_view get_change_name(Change change);

struct VerdictOutcome {
  std::string key;
  Verdict verdict = Verdict::kIncomplete;
  std::optional<Verdict> previous_verdict;
  std::optional<Change> change;
};

struct BreachOutcome {
  std::string key;   // In [limits].
  std::string path;  // Of the session that exceeded it; empty for a limit on a difference.
  std::optional<Change> change;
};

// Each `change` is set only by mark_changes.
struct StrategyOutcome {
  std::string name;
  std::vector<VerdictOutcome> verdicts;
  std::vector<BreachOutcome> breaches;
  std::optional<Money> pnl_difference;  // live - sim, if both finished.
  // The first two are the greatest of any path.
  Quantity peak_position = 0;
  Quantity peak_open_orders = 0;
  Quantity peak_position_difference = 0;
  std::vector<std::string> explanations;  // Of each breached limit, and of the more severe verdict.
  std::vector<BreachOutcome> fixed_breaches;
  std::optional<Change> change;  // The most important of its verdicts and breaches.

  Verdict get_severest_verdict() const;
  RunResult get_result() const;
};

// The names, verdicts and breaches in a run's summary.json.
struct StoredOutcome {
  Path directory;
  std::map<std::string, StrategyOutcome> strategies;
  RunResult result = RunResult::kPassed;
};

struct RunOutcome {
  RunResult result = RunResult::kPassed;
  std::vector<CounterValue> counters;       // Those of summary.json, in name order.
  std::vector<StrategyOutcome> strategies;  // The most important first.
  const StoredOutcome* previous = nullptr;
};

// Throws InputError if the directory has no readable summary.json.
StoredOutcome read_stored_outcome(const Path& directory);
// Compares the strategy with the one of the same name in `previous`.
void mark_changes(const StoredOutcome& previous, StrategyOutcome& strategy);

}  // namespace lomond
