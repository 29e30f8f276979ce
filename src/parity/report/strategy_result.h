// One strategy's verdicts, and their text for summary.json and report.html.
#pragma once

#include "parity/report/json_writer.h"
#include "parity/report/limit_breach.h"
#include "parity/report/run_outcome.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

struct StrategyVerdicts {
  std::vector<SessionScan> sessions;
  std::vector<Comparison> comparisons;  // They correspond to outcome.verdicts.
  DivergenceLimits spec_limits;
  LimitResults limits;
  StrategyOutcome outcome;
  bool has_spec_error = false;  // The run rejected the strategy for a reason that a replay does not check.
};

struct StrategyResult {
  StrategyOutcome outcome;
  std::string summary;  // The strategy's object in summary.json.
  std::string report_section;
  std::optional<SessionEnd> live_end;  // If present, its totals are added to the run's counters.
  bool has_read_error = false;
  // Read with the sessions, because the launcher may be unable to reach the replicas.
  std::optional<std::uint64_t> journalled_tape_hash;
};

StrategyResult format_result(const StrategyVerdicts& verdicts);
// Writes the totals of one path for summary.json.
void write_totals_members(JsonWriter& json, const SessionScan& session);

}  // namespace lomond
