// Runs a strategy from on_start on a session's saved inputs, and compares its outputs with the saved ones.
#pragma once

#include <functional>

#include "adapters/checks/check_result.h"
#include "runtime/recorded_session.h"
#include "runtime/strategy/strategy_runner.h"

namespace lomond {

class SessionReplay {
 public:
  SessionReplay(RecordedSession& session, StrategyRunner& runner) : session_(session), runner_(runner) {}

  // Continues to the first differing output, to the end of the stream, or until input_limit inputs are delivered.
  // Throws HaltError if the strategy fails, and like RecordedSession.
  std::optional<OutputMismatch> replay_inputs(std::uint64_t input_limit = UINT64_MAX);
  // After a mismatch or a halt: throws DigestMismatchError unless the session's own strategy received the same inputs.
  void verify_inputs();

  // The inputs whose callbacks have returned.
  std::uint64_t get_input_count() const { return input_count_; }
  // The input before which replay_inputs stopped, or nullptr at the end.
  const Input* get_next_input() const { return next_input_; }
  // The saved outputs that follow the last delivered input.
  const std::vector<Output>& get_saved_outputs() const { return saved_outputs_; }

 private:
  std::optional<OutputMismatch> compare_outputs();

  RecordedSession& session_;
  StrategyRunner& runner_;
  bool has_started_ = false;
  std::uint64_t input_count_ = 0;
  const Input* next_input_ = nullptr;
  std::vector<Output> saved_outputs_;
};

struct ReplayCheck {
  StrategyConfig strategy;  // May differ from the session's, which still selects the inputs.
  std::function<std::unique_ptr<Strategy>()> create_strategy;
  // If present, it receives the result before the strategy's destructor runs, which may crash or never return.
  std::function<void(const CheckResult&)> save_result;
};

// `source` is positioned at the session's header. Throws Error for a damaged journal.
CheckResult run_replay_check(const ReplayCheck& check, RecordSource& source, SliceSource& slices, CallMonitor& monitor);

}  // namespace lomond
