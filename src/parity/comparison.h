// The verdict on two sessions of one strategy, with reconciliation. docs/verdicts.md describes the procedure.
#pragma once

#include "lomond/strategy.h"
#include "parity/difference_cause.h"
#include "parity/session_audit.h"
#include "parity/trading_difference.h"

namespace lomond {

// Runs `config` in virtual time on the feed and with the builds of `run`, and returns a store with that session under
// kReconcilePath. `stamps` is present if config.clock is kWall. Throws Error if it cannot.
using Simulator = std::function<std::shared_ptr<JournalStore>(const RunReader& run, const SessionConfig& config,
                                                              const std::optional<RecordedEnvironment>& stamps)>;

// The tape's best levels at the time of a divergence.
struct BookSnapshot {
  Symbol symbol;
  std::vector<PriceLevel> bids;
  std::vector<PriceLevel> asks;
};

struct Comparison {
  Verdict verdict = Verdict::kIncomplete;
  std::string explanation;
  Sides<std::string> labels;
  Sides<std::optional<Halt>> halts;
  std::uint64_t agreed_event_count = 0;
  // The real divergence if there is one, which may be between a session and its reconciliation run. Otherwise the
  // first difference.
  std::optional<Difference> divergence;

  // The rest is context, and does not affect the verdict.
  std::optional<BookSnapshot> book;
  std::vector<Annotation> annotations;
  Sides<std::optional<RecordedDelays>> delays;  // Of a session on the wall clock.
  TradingDifference trading;
  std::string context_error;  // Why some of the context is missing.
};

Comparison compare_sessions(const SessionPair& sessions, const Simulator& simulate);

}  // namespace lomond
