// The verdict on two sessions of one strategy, with reconciliation. docs/reference/verdicts.md describes the procedure.
#pragma once

#include "lomond/strategy.h"
#include "parity/compare/reconciliation.h"
#include "parity/difference/trading_difference.h"

namespace lomond {

// The tape's best levels at the time of a divergence.
struct BookSnapshot {
  Symbol symbol;
  std::vector<PriceLevel> bids;
  std::vector<PriceLevel> asks;
};

// The arguments with which `lomond replay` shows a `strategy` divergence within one run.
struct Reproduction {
  std::string path;
  std::string process_path;
};

struct Comparison {
  Verdict verdict = Verdict::kIncomplete;
  std::string explanation;
  Sides<std::string> labels;
  Sides<std::optional<Halt>> halts;
  std::uint64_t agreed_event_count = 0;
  // The real divergence if there is one, which may be between a session and its replay or audit. Otherwise the
  // first difference.
  std::optional<Difference> divergence;
  bool has_read_error = false;  // A part of the journal that the verdict or its context needs was unavailable.

  // The rest is context, and does not affect the verdict.
  std::vector<std::string> warnings;
  std::optional<Reproduction> reproduction;
  std::optional<BookSnapshot> book;
  std::optional<BookSnapshot> trading_book;  // For `environment`: at trading.split_time.
  std::vector<Annotation> annotations;
  Sides<std::optional<RecordedDelays>> delays;  // Of a session on the wall clock.
  TradingDifference trading;
  std::string context_error;  // Why some of the context is missing.
};

Comparison compare_sessions(const SessionPair& sessions, const ReconciliationOptions& options);

}  // namespace lomond
