#include "adapters/checks/session_replay.h"

#include "adapters/checks/stored_session_runner.h"
#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

CheckResult convert_halt(const HaltError& error, std::uint64_t input_count) {
  if (is_exception_or_crash(error.get_cause(), error.what())) return ReplayFailure{input_count, error.what()};
  return CheckAborted{fmt::format("it halted at event {}: {}", input_count, error.what())};
}

CheckResult replay_to_end(RecordedSession& session, StrategyRunner& runner) {
  SessionReplay replay(session, runner);
  CheckResult result;
  try {
    std::optional<OutputMismatch> mismatch = replay.replay_inputs();
    if (!mismatch) {
      if (!session.is_finished()) return CheckPassed{};
      if (session.read_undelivered_input() == nullptr) return CheckPassed{runner.get_context().get_profit()};
      return InputMismatch{replay.get_input_count(), replay.get_input_count()};
    }
    result = std::move(*mismatch);
  } catch (const HaltError& error) {
    result = convert_halt(error, replay.get_input_count());
  }
  replay.verify_inputs();
  return result;
}

CheckResult construct_and_replay(const ReplayCheck& check, RecordSource& source, SliceSource& slices,
                                 CallMonitor& monitor, std::optional<StoredSessionRunner>& runner) {
  const std::optional<SessionHeader> header = read_session_header(source);
  if (!header) return CheckAborted{"the session has not started"};
  SessionHeader runner_header = *header;
  runner_header.config.strategy = check.strategy;
  try {
    runner.emplace(runner_header, construct_strategy(check.create_strategy, monitor), monitor);
    RecordedSession session(*header, source, slices);
    return replay_to_end(session, *runner);
  } catch (const DigestMismatchError& error) {
    return InputMismatch{error.first_event_index, error.last_event_index};
  } catch (const HaltError& error) {
    return convert_halt(error, 0);
  }
}

}  // namespace

std::optional<OutputMismatch> SessionReplay::replay_inputs(std::uint64_t input_limit) {
  if (!has_started_) {
    has_started_ = true;
    runner_.start_strategy();
    if (auto mismatch = compare_outputs()) return mismatch;
  }
  const std::vector<Output>& outputs = runner_.get_context().get_outputs();
  while (next_input_ != nullptr && input_count_ < input_limit) {
    runner_.deliver_input(*next_input_, input_count_);
    for (++input_count_; outputs.empty();) {
      FeedRun run = session_.peek_feed_run(input_limit - input_count_);
      if (run.events.empty()) break;
      runner_.deliver_feed_run(run, input_count_, [&] {
        session_.take_feed_run(run);
        input_count_ += run.count;
      });
    }
    if (auto mismatch = compare_outputs()) return mismatch;
  }
  return std::nullopt;
}

void SessionReplay::verify_inputs() {
  while (session_.get_verified_count() < input_count_ &&
         !std::holds_alternative<std::monostate>(session_.read_event())) {
  }
}

// Reads up to the next input.
std::optional<OutputMismatch> SessionReplay::compare_outputs() {
  saved_outputs_.clear();
  RecordedSession::Event event = session_.read_event();
  for (; std::holds_alternative<const Output*>(event); event = session_.read_event())
    saved_outputs_.push_back(*std::get<const Output*>(event));
  next_input_ = std::holds_alternative<const Input*>(event) ? std::get<const Input*>(event) : nullptr;
  if (next_input_ == nullptr && session_.is_finished()) {
    runner_.stop_strategy();
  } else if (next_input_ == nullptr && input_count_ == 0 && saved_outputs_.empty()) {
    return std::nullopt;  // The session may have stopped before it saved the outputs of on_start.
  }
  std::vector<Output>& outputs = runner_.get_context().get_outputs();
  const auto [output, saved_output] = std::ranges::mismatch(outputs, saved_outputs_);
  if (output != outputs.end() || saved_output != saved_outputs_.end()) {
    return OutputMismatch{input_count_, static_cast<std::uint64_t>(output - outputs.begin()),
                          output != outputs.end() ? std::optional(*output) : std::nullopt};
  }
  outputs.clear();
  return std::nullopt;
}

CheckResult run_replay_check(const ReplayCheck& check, RecordSource& source, SliceSource& slices,
                             CallMonitor& monitor) {
  std::optional<StoredSessionRunner> runner;
  CheckResult result = construct_and_replay(check, source, slices, monitor, runner);
  if (check.save_result) check.save_result(result);
  return result;
}

}  // namespace lomond
