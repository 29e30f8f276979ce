#include "parity/report/run_evaluator.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <queue>
#include <shared_mutex>

#include "base/clock.h"
#include "base/log.h"
#include "base/parallel.h"
#include "book/selection_union.h"
#include "io/scheduling.h"
#include "parity/report/run_results.h"
#include "parity/report/run_verdicts.h"
#include "parity/report/saved_results.h"

namespace lomond {
namespace {

// A reader of a remote journal mostly waits for round trips.
constexpr std::size_t kMinRemoteThreadCount = 16;
constexpr std::size_t kMaxDelegatingThreadCount = 256;

std::size_t count_verdict_threads(const RunReader& run) {
  return run.get_location().is_journal_remote ? std::max(get_core_count(), kMinRemoteThreadCount) : get_core_count();
}

// The number of instruments is the best estimate of the size of a strategy's streams that the spec gives.
std::size_t estimate_verdict_cost(const StrategySpec& strategy) {
  const SymbolSelection& selection = strategy.sim.strategy.symbols;
  return selection.is_all ? SIZE_MAX : selection.symbols.size();
}

}  // namespace

// Any thread may call any member.
class RunEvaluator::Queue {
 public:
  Queue(const RunArchive& archive, const StoredOutcome* previous)
      : archive_(archive),
        strategies_(archive.get_spec().strategies),
        previous_(previous),
        saved_results_(archive),
        file_(create_verdicts_file()),
        delegates_(strategies_.size()),
        results_(strategies_.size()),
        result_times_(strategies_.size(), kNever) {}

  void add_strategy(std::size_t index, const Delegate& delegate) {
    const std::scoped_lock lock(mutex_);
    delegates_[index] = delegate;
    waiting_strategies_.emplace(estimate_verdict_cost(strategies_[index]), index);
    changed_.notify_one();
  }

  void discard_results() {
    const std::scoped_lock lock(generation_mutex_, mutex_);
    ++generation_;
    waiting_strategies_ = {};
    std::ranges::fill(results_, std::nullopt);
    std::ranges::fill(result_times_, kNever);
    saved_results_.remove_results();
    file_ = create_verdicts_file();
  }

  // evaluate_waiting_strategies returns once none is waiting.
  void close_queue(bool discard_waiting) {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    if (discard_waiting) waiting_strategies_ = {};
    changed_.notify_all();
  }

  // Reading can fail while a replica is down or repairs its disk. Such a strategy is evaluated again after the run.
  void evaluate_waiting_strategies(const RunReader& run) {
    const ThreadPoolScope thread_pool;
    while (const std::optional<Task> task = take_task()) {
      const auto& [index, delegate, generation] = *task;
      try {
        StrategyResult result = delegate ? delegate(run) : compute_result(run, index);
        if (result.has_read_error) {
          if (delegate)
            log_info("the verdicts of {} are postponed, because their machine could not read the journal. {}",
                     result.outcome.name, fmt::join(result.outcome.explanations, " "));
          continue;
        }
        archive_.confirm_journalled_tape(result.journalled_tape_hash);
        publish_result(index, std::move(result), generation);
      } catch (const std::exception& error) {
        log_error("the verdicts of {} are postponed: {}", strategies_[index].sim.strategy.name, error.what());
      }
    }
  }

  // Requires that no other thread is judging.
  void complete_results(const RunArchive& finished_run) {
    if (!get_tape_end().time) find_tape_end(finished_run);
    const RunReader run(finished_run);
    run_in_parallel(results_.size(), count_verdict_threads(run), [&](std::size_t index) {
      if (results_[index]) return;
      const StrategyResult result = compute_result(run, index);
      // An earlier command may have read more of the journal.
      const std::optional<StrategyResult> saved =
          result.has_read_error ? saved_results_.read_result(index) : std::nullopt;
      const bool uses_saved =
          saved && (!saved->has_read_error || saved->outcome.get_result() > result.outcome.get_result());
      publish_result(index, uses_saved ? *saved : result, generation_);
    });
  }

  // Completes the results of this process with those of an earlier one, and flushes them all in verdicts.jsonl.
  std::vector<StrategyResult> collect_results() {
    const std::scoped_lock lock(mutex_);
    std::vector<StrategyResult> results;
    for (std::size_t index = 0; index < results_.size(); ++index) {
      if (auto saved = results_[index] ? std::nullopt : saved_results_.read_result(index))
        add_result(index, std::move(*saved));
      results.push_back(results_[index] ? *results_[index] : make_unevaluated_result(strategies_[index]));
    }
    check_system_call(::fsync(file_.get()), "cannot flush verdicts.jsonl");
    return results;
  }

  void remove_saved_results() const { saved_results_.remove_results(); }

  void find_tape_end(const RunArchive& archive) {
    const TapeEnd tape_end = read_tape_end(archive);
    const std::scoped_lock lock(mutex_);
    tape_end_ = tape_end;
  }

  std::optional<std::uint64_t> get_confirmed_tape_hash() {
    const std::scoped_lock lock(mutex_);
    for (const std::optional<StrategyResult>& result : results_) {
      if (result) return result->journalled_tape_hash;
    }
    return std::nullopt;
  }

  std::vector<Timestamp> list_result_times() {
    const std::scoped_lock lock(mutex_);
    return result_times_;
  }

  TapeEnd get_tape_end() {
    const std::scoped_lock lock(mutex_);
    return tape_end_;
  }

 private:
  struct Task {
    std::size_t index;
    Delegate delegate;
    std::uint32_t generation;
  };

  FileDescriptor create_verdicts_file() const {
    return open_file(archive_.get_directory() / kEarlyVerdictsFile, O_WRONLY | O_CREAT | O_TRUNC);
  }

  std::optional<Task> take_task() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_closed_ || !waiting_strategies_.empty(); });
    if (waiting_strategies_.empty()) return std::nullopt;
    const std::size_t index = waiting_strategies_.top().second;
    waiting_strategies_.pop();
    return Task{index, delegates_[index], generation_};
  }

  StrategyResult compute_result(const RunReader& run, std::size_t index) const {
    return evaluate_strategy(run, strategies_[index], previous_);
  }

  void publish_result(std::size_t index, StrategyResult result, std::uint32_t generation) {
    const std::shared_lock generation_lock(generation_mutex_);
    if (generation != generation_) return;
    saved_results_.write_result(index, result);
    const std::scoped_lock lock(mutex_);
    if (!results_[index]) add_result(index, std::move(result));
  }

  // Requires mutex_.
  void add_result(std::size_t index, StrategyResult result) {
    write_all(file_.get(), to_bytes(result.summary + "\n"));
    results_[index] = std::move(result);
    result_times_[index] = get_monotonic_time();
  }

  const RunArchive& archive_;
  const std::vector<StrategySpec> strategies_;
  const StoredOutcome* const previous_;
  const SavedResults saved_results_;
  std::shared_mutex generation_mutex_;  // No result is being saved while generation_ changes.
  std::mutex mutex_;                    // Guards the remaining members.
  std::condition_variable changed_;
  FileDescriptor file_;
  std::priority_queue<std::pair<std::size_t, std::size_t>> waiting_strategies_;  // The cost and index of each.
  std::vector<Delegate> delegates_;
  std::vector<std::optional<StrategyResult>> results_;
  std::vector<Timestamp> result_times_;
  TapeEnd tape_end_;
  std::uint32_t generation_ = 0;  // The number of calls of discard_results.
  bool is_closed_ = false;
};

RunEvaluator::RunEvaluator(const RunArchive& archive, const StoredOutcome* previous,
                           std::function<RunArchive()> open_archive)
    : archive_(archive),
      previous_(previous),
      open_archive_(std::move(open_archive)),
      queue_(std::make_shared<Queue>(archive, previous)) {}

RunEvaluator::~RunEvaluator() { queue_->close_queue(true); }

void RunEvaluator::open_running_reader() {
  const RunArchive archive = open_archive_();
  running_reader_ = std::make_shared<const RunReader>(archive);
  threads_.emplace_back([queue = queue_, archive] { queue->find_tape_end(archive); });
}

void RunEvaluator::start_feed_check() {
  if (running_reader_) return;
  open_running_reader();
  const SymbolSelection selection = unite_selections(
      archive_.get_spec().strategies, [](const StrategySpec& strategy) { return strategy.sim.strategy.symbols; });
  feed_checker_ = std::jthread([run = running_reader_, selection] {
    set_thread_class(ThreadClass::kBulk);
    try {
      run->is_feed_sealed(selection);
    } catch (const std::exception& error) {
      log_error("the feed cannot be verified: {}", error.what());  // The verdicts that read it report that too.
    }
  });
}

void RunEvaluator::start_strategy(std::size_t strategy_index, const Delegate& delegate) {
  if (!running_reader_) open_running_reader();
  queue_->add_strategy(strategy_index, delegate);
  if (threads_.size() <= (delegate ? kMaxDelegatingThreadCount : count_verdict_threads(*running_reader_)))
    threads_.emplace_back([queue = queue_, run = running_reader_] { queue->evaluate_waiting_strategies(*run); });
}

void RunEvaluator::discard_results() { queue_->discard_results(); }

void RunEvaluator::wait_for_started_strategies() {
  queue_->close_queue(false);
  threads_.clear();
  feed_checker_ = {};
  running_reader_.reset();
}

std::optional<std::uint64_t> RunEvaluator::get_confirmed_tape_hash() const { return queue_->get_confirmed_tape_hash(); }

std::vector<Timestamp> RunEvaluator::list_result_times() const { return queue_->list_result_times(); }

void RunEvaluator::evaluate_remaining_strategies(const RunArchive& finished_run) {
  wait_for_started_strategies();
  queue_->complete_results(finished_run);
}

RunOutcome RunEvaluator::write_results(RunOutcome outcome) const {
  outcome.previous = previous_;
  outcome.tape_end = queue_->get_tape_end();
  outcome = write_run_results(archive_, queue_->collect_results(), std::move(outcome));
  if (outcome.is_final) queue_->remove_saved_results();
  return outcome;
}

}  // namespace lomond
