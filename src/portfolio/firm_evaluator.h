// The firm's part of a run's results.
#pragma once

#include <future>

#include "parity/report/run_outcome.h"
#include "portfolio/firm_ledger.h"
#include "portfolio/journal_follower.h"

namespace lomond {

// Analyzes the path `live`, or a backtest's `sim`, if the run has several strategies or [firm.limits].
FirmOutcome evaluate_firm(const RunArchive& archive);

// Does most of that work while a parity run runs, so that it delays no result.
class FirmEvaluator {
 public:
  // `archive` outlives it.
  explicit FirmEvaluator(const RunArchive& archive) : archive_(archive) {}
  FirmEvaluator(const FirmEvaluator&) = delete;
  FirmEvaluator& operator=(const FirmEvaluator&) = delete;
  ~FirmEvaluator() { stop_following(); }

  // The first call starts the analysis. Later ones tell it where the replicas have moved, and which sessions it must
  // read again.
  void follow_replicas(const SecretKey& key, std::vector<Endpoint> replicas, const RebuildVersions& versions);
  // As evaluate_firm. It starts again if the analysis has failed.
  FirmOutcome finish_evaluation(const RunArchive& finished_run);

 private:
  void stop_following();

  const RunArchive& archive_;
  std::optional<JournalFollower> follower_;
  std::future<FirmPortfolio> portfolio_;
  bool has_stopped_ = false;
};

}  // namespace lomond
