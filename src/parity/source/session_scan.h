// One pass over a session stream without the feed. Its result decides whether two sessions are identical.
#pragma once

#include "adapters/checks/record_digest.h"
#include "parity/source/exposure.h"
#include "parity/source/fill_series.h"
#include "parity/source/trading_profile.h"
#include "parity/stored_run/run_reader.h"
#include "parity/stored_run/session_coverage.h"
#include "runtime/delivery/order_timing.h"
#include "runtime/stream/session_entries.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

struct ScannedMark {
  Mark mark;                        // Its output_digest is verified against the stream's outputs.
  std::uint64_t report_digest = 0;  // Of the stream's reports that were delivered before the mark.

  bool operator==(const ScannedMark& other) const;
};

// Only a scan with limits measures it.
struct SessionExposure {
  SymbolPeaks position;
  Peak notional;  // The sum of the absolute positions, each at its last fill price or else its starting price.
  Peak open_orders;
};

// Tells a later reader of a mostly rising sequence when no smaller value can follow.
struct ReorderingBound {
  std::uint64_t max_value = 0;
  std::uint64_t max_descent = 0;  // Of a value below an earlier one.

  void add_value(std::uint64_t value) {
    max_value = std::max(max_value, value);
    max_descent = std::max(max_descent, max_value - value);
  }
  // Whether all values after `value` exceed `bound`.
  bool has_passed(std::uint64_t value, std::uint64_t bound) const {
    return value > bound && value - bound > max_descent;
  }
};

struct SessionScan {
  const RunReader* run = nullptr;  // Supplies the feed and the strategy's build.
  std::string path;
  std::string strategy_name;
  std::string label;  // Names the session in explanations.

  RecordDigest records;  // Those that the scan read.
  std::optional<SessionHeader> header;
  SessionCoverage coverage;
  std::vector<ScannedMark> marks;  // Includes that of the SessionEnd, unless it is a halt.
  std::uint64_t input_count = 0;   // The last frontier.
  std::uint64_t report_count = 0;  // Includes reports that were not delivered.
  std::optional<SessionEnd> end;   // A scan with limits recounts the totals of a halted or outside session.
  bool is_sealed = false;          // The stream and its feed are sealed and intact.
  bool is_end_proven = false;      // See RecordSource.
  std::string damage;              // Why the rest of the stream, or its feed, is unreadable.
  std::uint64_t order_digest = 0;  // Of the order messages, without their times.
  FillSeries fills;
  ReorderingBound fill_ids;  // Of the delivered fills: their orders' identifiers, and their venue times.
  ReorderingBound fill_times;
  std::uint64_t accepted_order_count = 0;
  Peak rejects;  // Only a scan with limits finds its breach.
  std::optional<SessionEvent> first_reject;
  std::optional<SessionEvent> first_failed_check;
  SessionExposure exposure;
  TradingProfile profile;  // Only a scan with limits measures it.

  const SessionConfig& get_config() const { return header->config; }
  std::string get_stream() const { return get_session_stream(path, strategy_name); }
  const Halt* get_halt() const { return end && end->halt ? &*end->halt : nullptr; }
  // Whether it halted because disks that a rebuild has abandoned may have further commits.
  bool may_lack_commits() const { return get_halt() != nullptr && get_halt()->reason == kLostRecordsReason; }
  // Whether the strategy received all inputs and on_stop.
  bool is_finished() const { return end && !end->halt; }
  bool is_resumed() const { return end && !end->restored_event_indices.empty(); }
  bool is_complete() const { return is_finished() && is_sealed; }
  // Whether the session was stopped before the end of the tape, and its stream has all that it sent and received.
  bool is_stopped() const { return coverage.is_whole_without_seal && !is_sealed && is_end_proven && damage.empty(); }
  bool has_all_trading() const { return is_finished() || is_stopped(); }
  std::optional<Money> get_profit() const {
    return is_finished() && coverage.has_profit ? std::optional(end->profit) : std::nullopt;
  }
  // A session that has no end, or halted during a recovery, shows only its first.
  std::int64_t count_failed_checks() const {
    return std::max<std::int64_t>(end ? static_cast<std::int64_t>(end->checks.failed_checks) : 0,
                                  first_failed_check.has_value());
  }
  // Returns one sentence that says why the session is not complete.
  std::string explain_incompleteness() const;
  // The result belongs to the calling thread, and ends where the scan did, even if the stream has grown since then.
  // Record 0 is the header.
  std::unique_ptr<RecordSource> open_records(std::uint64_t first_index = 1) const;
};

// Damage throws nothing.
SessionScan scan_session(const RunReader& run, const std::string& path, const std::string& strategy_name,
                         const DivergenceLimits* limits = nullptr);
// For a reader of orders and reports. It does not read the feed, so is_sealed and `damage` describe only the stream.
SessionScan scan_session_stream(const RunReader& run, const std::string& path, const std::string& strategy_name);

// Throws Error if the session has not started.
SessionConfig read_config(const RunReader& run, const std::string& path, const std::string& strategy_name);
bool are_identical(const SessionScan& left, const SessionScan& right);
std::string_view get_halt_cause_name(HaltCause cause);

// Two values that belong to the left and the right session of a comparison.
template <typename Type>
using Sides = std::array<Type, 2>;
using SessionPair = Sides<const SessionScan*>;

struct PairScan {
  Sides<SessionScan> sessions;           // `sim` and `live`.
  SymbolPeaks peak_position_difference;  // At one time of the venue.
};

// Reads each of the two streams once, on two threads.
PairScan scan_sim_and_live(const RunReader& run, const std::string& strategy_name, const DivergenceLimits& limits);

// Returns `value` at index `side`, and `other` at the other index.
template <typename Type>
Sides<Type> arrange_sides(std::size_t side, Type value, Type other) {
  if (side == 1) std::swap(value, other);
  return {std::move(value), std::move(other)};
}

inline bool have_same_program(const SessionPair& sessions) {
  const RunContents& left = sessions[0]->run->get_contents();
  const RunContents& right = sessions[1]->run->get_contents();
  return left.program_hash == right.program_hash && !left.has_mixed_builds && !right.has_mixed_builds;
}

}  // namespace lomond
