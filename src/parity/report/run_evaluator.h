// Evaluates each strategy of a run as soon as its sessions are sealed, while the other strategies still run.
#pragma once

#include "parity/report/strategy_result.h"

namespace lomond {

class RunEvaluator {
 public:
  // Evaluates one strategy on another machine.
  using Delegate = std::function<StrategyResult(const RunReader&)>;

  // open_archive returns the running run with a readable journal. `previous` may be null.
  RunEvaluator(const RunArchive& archive, const StoredOutcome* previous, std::function<RunArchive()> open_archive);
  RunEvaluator(const RunEvaluator&) = delete;
  RunEvaluator& operator=(const RunEvaluator&) = delete;
  ~RunEvaluator();

  // Verifies the strategies' feed and indexes the journal on another thread, so that less work follows the last seal.
  // Requires that the feed is sealed. Later calls have no effect.
  void start_feed_check();
  // Evaluates the strategy on another thread, and appends the result to verdicts.jsonl. Requires that the feed is
  // sealed. `delegate` may be empty. If it throws, the strategy is postponed.
  void start_strategy(std::size_t strategy_index, const Delegate& delegate = {});
  // Discards all results, also those of running evaluations and earlier commands, because their streams may change.
  void discard_results();
  // Returns when the strategies of start_strategy have been evaluated or postponed.
  void wait_for_started_strategies();
  // Returns the journalled hash of the tape, once a strategy's result has confirmed it.
  std::optional<std::uint64_t> get_confirmed_tape_hash() const;
  // Returns the monotonic time of each strategy's result, or kNever.
  std::vector<Timestamp> list_result_times() const;
  // After the run has ended, and its tape is confirmed.
  void evaluate_remaining_strategies(const RunArchive& finished_run);
  // Writes summary.json and report.html with the results so far; see write_run_results. Another thread may be in one of
  // the two calls above.
  RunOutcome write_results(RunOutcome outcome) const;

 private:
  class Queue;

  void open_running_reader();

  const RunArchive& archive_;
  const StoredOutcome* previous_;
  std::function<RunArchive()> open_archive_;
  std::shared_ptr<Queue> queue_;
  std::shared_ptr<const RunReader> running_reader_;
  std::vector<std::jthread> threads_;
  std::jthread feed_checker_;
};

}  // namespace lomond
