// Compares a strategy's results with the spec's [limits].
#pragma once

#include "parity/compare/comparison.h"
#include "parity/report/json_writer.h"
#include "parity/report/run_outcome.h"

namespace lomond {

struct LimitBreach {
  std::string_view key;  // In [limits].
  Cell limit;
  Cell value;                                // The greatest magnitude.
  std::optional<Peak::Breach> first_breach;  // Absent for a limit on the end of the day.
  std::string description;
};

// These append to `breaches`. The first two require scans with limits.
void find_session_breaches(const SessionScan& session, std::vector<LimitBreach>& breaches);
void find_peak_difference_breach(const PairScan& scans, std::vector<LimitBreach>& breaches);
void find_result_breaches(const Comparison& sim_vs_live, const DivergenceLimits& limits,
                          std::vector<LimitBreach>& breaches);

// `path` is that of the breach's first event.
BreachOutcome make_breach_outcome(std::string_view key, const std::string& path);
std::vector<BreachOutcome> list_breach_outcomes(std::span<const LimitBreach> breaches);

// Writes the members on limits of the strategy's object. strategy.breaches corresponds to `breaches`.
void write_breach_members(JsonWriter& json, std::span<const LimitBreach> breaches, const StrategyOutcome& strategy);

}  // namespace lomond
