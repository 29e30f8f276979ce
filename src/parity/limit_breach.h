// Compares a strategy's results with the spec's [limits].
#pragma once

#include "parity/comparison.h"
#include "parity/json_writer.h"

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

// Writes is_limit_exceeded and limit_breaches as members of the current object.
void write_breach_members(JsonWriter& json, std::span<const LimitBreach> breaches);

}  // namespace lomond
