// What decides whether a run passed, and how that changed since an earlier run.
#pragma once

#include "base/counters.h"
#include "io/file.h"
#include "parity/difference/verdict.h"
#include "parity/source/tape_end.h"

namespace lomond {

inline constexpr std::string_view kSummaryFile = "summary.json";
inline constexpr std::string_view kEarlyVerdictsFile = "verdicts.jsonl";
inline constexpr std::string_view kTableFile = "table.txt";
inline constexpr std::int64_t kSummaryFormatVersion = 1;

// The keys of the comparisons in summary.json.
inline constexpr std::string_view kSimVsLive = "sim_vs_live";
inline constexpr std::string_view kLiveVsReplay = "live_vs_replay";
inline constexpr std::string_view kLiveVsAudit = "live_vs_audit";

// Both are in order of increasing importance.
enum class RunResult : std::uint8_t { kPassed, kIncomplete, kFailed };
enum class Change : std::uint8_t {
  kUnchanged,
  kFixed,
  kNotTriggered,  // A failure did not recur, but nothing shows that it was repaired.
  kNotChecked,    // Its limit or check was removed or relaxed.
  kNew,
};

std::string_view get_result_name(RunResult result);
std::string_view get_change_name(Change change);

struct VerdictOutcome {
  std::string key;
  Verdict verdict = Verdict::kIncomplete;
  std::optional<Verdict> previous_verdict;
  std::optional<Change> change;
};

inline constexpr std::string_view kPositionCheckKey = "check_position";
inline constexpr std::string_view kInvariantCheckKey = "check_invariant";

struct LimitId {
  std::string key;     // In [limits], or one of the two check keys.
  std::string path;    // Of the session; empty for a limit on a difference.
  std::string symbol;  // Of a position check, or of a limit that applies to each symbol.
  std::string name;    // Of an invariant.

  bool is_check() const { return key == kPositionCheckKey || key == kInvariantCheckKey; }
  bool is_difference() const { return key.ends_with("_difference"); }
  bool is_in_dollars() const { return key == "max_pnl_difference" || key == "max_peak_notional"; }
  bool is_minimum() const { return key.starts_with("min_"); }
  bool is_breached(std::int64_t limit, std::int64_t value) const {
    return is_minimum() ? value < limit : value > limit;
  }
};

struct BreachOutcome {
  LimitId id;
  std::int64_t limit = 0;  // Shares, Money or a count.
  std::int64_t value = 0;  // The most extreme one. For a check, the number of failed checks.
  std::optional<std::int64_t> previous_value;
  std::optional<Change> change;
  // The further symbols that exceeded this limit and have no breach of their own. Absent if a summary omits them.
  std::optional<std::vector<std::string>> unlisted_symbols = std::vector<std::string>();
};

// A limit or check that applied to this run, whether or not it was breached.
struct LimitMeasurement {
  LimitId id;
  std::optional<std::int64_t> value;          // Absent unless the limit is known to have held all day.
  std::vector<std::uint64_t> check_subjects;  // As in CheckTotals.
};

struct DeviationMeasure {
  std::string name;
  std::string description;
  double raw_score = 0;  // About the number of doublings from `sim` to `live`.
  double score = 0;      // Less most of what the previous night had too.
};

// See deviation.h.
struct Deviation {
  double score = 0;
  std::vector<DeviationMeasure> measures;  // By descending score, without those that are 0.
};

struct HaltOutcome {
  std::string path;
  std::string signature;  // See make_halt_signature.
  std::uint64_t event_index = 0;
};

// Each `change` is set only by mark_changes.
struct StrategyOutcome {
  std::string name;
  std::vector<VerdictOutcome> verdicts;
  std::vector<BreachOutcome> breaches;  // Failed checks come first.
  std::optional<Money> pnl_difference;  // live - sim, if both finished.
  // The first two are the greatest of any path. Each is absent if the sessions that it needs were not read.
  std::optional<Quantity> peak_position;
  std::optional<Quantity> peak_open_orders;
  std::optional<Quantity> peak_position_difference;
  std::optional<Deviation> deviation;     // For `environment`.
  std::vector<std::string> explanations;  // Of each breached limit, and of the more severe verdict.
  std::vector<std::string> warnings;      // Remarks that do not fail the run.
  std::string build;
  std::string parameters_hash;                 // Also covers the symbols. Empty in the summaries of earlier releases.
  bool is_bundled = false;                     // Its code is part of the program.
  bool is_evaluated = true;                    // False if the run stopped before the strategy had its verdicts.
  std::vector<BreachOutcome> former_breaches;  // Those of the previous run that did not recur.
  std::optional<Change> change;                // The most important of its verdicts and breaches.
  // Only mark_changes needs these.
  std::vector<HaltOutcome> halts;
  std::optional<std::uint64_t> inputs_hash;  // See hash_strategy_inputs.

  bool has_failed_check() const { return !breaches.empty() && breaches.front().id.is_check(); }
  bool is_limit_exceeded() const { return !breaches.empty() && !breaches.back().id.is_check(); }
  Verdict get_severest_verdict() const;
  RunResult get_result() const;
};

// The names, verdicts and breaches in a run's summary.json.
struct StoredOutcome {
  std::string directory;
  std::vector<StrategyOutcome> strategies;
  RunResult result = RunResult::kPassed;
  std::string program_build;
  bool has_all_strategies = true;  // False if the run has no summary.
  std::optional<bool> is_final;    // As in RunOutcome. Earlier releases did not store it.

  // Returns null if it has none with this name. Requires `strategies` sorted by name, as read_previous_run returns
  // them.
  const StrategyOutcome* find_strategy(const std::string& name) const;
  // Returns a copy with at most this strategy.
  StoredOutcome select_strategy(const std::string& name) const;
};

// What a host reported about a strategy's process, such as a crash that its restart did not repeat.
struct SessionWarning {
  std::string strategy_name;
  std::string text;  // It starts with the paths.
};

// All strategies together; see portfolio/firm_evaluator.h.
struct FirmOutcome {
  RunResult result = RunResult::kPassed;  // Of [firm.limits]; kIncomplete if they could not be checked.
  std::string totals_json;                // Both are empty if the run has no portfolio.
  std::string report_json;
  std::vector<std::string> notices;  // Each breach, or why the portfolio is unknown.
};

struct RunOutcome {
  RunResult result = RunResult::kPassed;
  std::vector<CounterValue> counters;       // Those of summary.json, in name order.
  std::vector<StrategyOutcome> strategies;  // The most important first.
  const StoredOutcome* previous = nullptr;
  TapeEnd tape_end;
  std::string stop_reason;           // Why the run stopped before every strategy had its verdicts; otherwise empty.
  bool is_final = true;              // False if repeating the command could complete the result.
  bool has_damaged_session = false;  // Set only for `serve`.
  std::string previous_error;        // Why --previous was ignored; otherwise empty.
  std::vector<SessionWarning> session_warnings;
  FirmOutcome firm;
};

// Throws InputError if the directory has no readable summary.json.
StoredOutcome read_stored_outcome(const Path& directory);
// As read_stored_outcome, but a run without a summary yields the verdicts that it has published.
StoredOutcome read_available_outcome(const Path& directory);

}  // namespace lomond
