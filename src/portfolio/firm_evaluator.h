// The portfolio as a part of a run's results.
#pragma once

#include <future>

#include "parity/report/run_outcome.h"
#include "portfolio/firm_analysis.h"
#include "portfolio/journal_follower.h"

namespace lomond {

// Analyzes `live`, or the `sim` of a backtest, if the run has several sessions or [firm.limits]. An unreadable journal
// throws nothing.
FirmOutcome evaluate_firm(const RunArchive& archive);

// Analyzes a long run while it runs, so that little remains at its end; see journal/decisions/firm-portfolio.md.
class FirmEvaluator {
 public:
  // open_archive returns the run with access to its journal.
  FirmEvaluator(const RunArchive& archive, std::function<RunArchive()> open_archive);
  FirmEvaluator(const FirmEvaluator&) = delete;
  FirmEvaluator& operator=(const FirmEvaluator&) = delete;
  ~FirmEvaluator() { follower_.cancel_reading(); }

  // Starts a thread, unless it has done so.
  void start_following();
  // As evaluate_firm. Requires that the sessions have ended.
  FirmOutcome finish_evaluation(const RunArchive& finished_run);

 private:
  const RunArchive& archive_;
  JournalFollower follower_;
  std::future<std::optional<FirmPortfolio>> portfolio_;
};

}  // namespace lomond
