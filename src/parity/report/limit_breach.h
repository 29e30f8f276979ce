// Compares a strategy's results with the spec's [limits]. A failed check counts as a breach of the limit 0.
#pragma once

#include "parity/compare/event_context.h"
#include "parity/report/json_writer.h"
#include "parity/report/run_outcome.h"

namespace lomond {

struct LimitBreach {
  BreachOutcome outcome;
  std::optional<Peak::Breach> first_breach;  // Absent for a limit on the end of the day.
  std::string description;
  EventContext context;
};

struct LimitResults {
  std::vector<LimitBreach> breaches;  // Failed checks come first.
  std::vector<LimitMeasurement> measurements;
  std::vector<std::string> warnings;

  // These require scans with `limits`.
  void add_session(const SessionScan& session, const DivergenceLimits& limits);
  void add_differences(const PairScan& scans, const Comparison& sim_vs_live, const DivergenceLimits& limits);
  // Reads what led to the first few breaches.
  void add_contexts(std::span<const SessionScan> sessions);

  std::vector<BreachOutcome> list_outcomes() const;
};

// Writes the members on limits of the strategy's object. strategy.breaches corresponds to `breaches`.
void write_breach_members(JsonWriter& json, std::span<const LimitBreach> breaches, const StrategyOutcome& strategy);

}  // namespace lomond
