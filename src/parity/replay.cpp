#include "parity/replay.h"

#include <csignal>

#include "base/units.h"
#include "parity/event_reader.h"
#include "runtime/halt_error.h"
#include "runtime/python_build.h"
#include "runtime/strategy_loader.h"
#include "runtime/strategy_runner.h"

namespace lomond {
namespace {

using enum ReplayResult::Status;

bool is_debugger_attached() { return read_file("/proc/self/status").find("TracerPid:\t0\n") == std::string::npos; }

std::unique_ptr<Strategy> load_build(const SessionScan& session, const Path& build_path) {
  StrategyConfig strategy = session.get_config().strategy;
  if (!build_path.empty()) {
    strategy.kind = is_python_build(build_path) ? StrategyKind::kPython : StrategyKind::kLibrary;
    strategy.build = std::filesystem::absolute(build_path);
  }
  if (strategy.kind == StrategyKind::kBundled && strategy.build != "scripted" && session.header->rules.matching == 1) {
    // The default of those runs, in which day orders traded before the open.
    strategy.parameters.push_back({"time_in_force", std::string("day")});
  }
  return load_strategy(strategy, session.run->get_location().builds_directory);
}

class Replayer {
 public:
  Replayer(const SessionScan& session, const ReplayOptions& options)
      : session_(session),
        stop_index_(options.stop_index),
        reader_(session),
        runner_(*session.header, load_build(session, options.build_path), monitor_) {}

  ReplayResult replay_session() {
    try {
      return replay_events();
    } catch (const HaltError& error) {
      const bool is_recorded = session_.get_halt() != nullptr && input_count_ == session_.input_count;
      return {is_recorded ? kIncomplete : kDiffered,
              fmt::format("The strategy halted at event {}: {}", input_count_, error.what())};
    }
  }

 private:
  ReplayResult replay_events() {
    next_event_ = reader_.read_event();
    // The outputs of on_start have event index 0.
    if (stop_index_ == 0U && !enter_debugger("on_start")) return {kMatched, "Stopped before on_start."};
    runner_.start_strategy();
    for (;;) {
      if (input_count_ == session_.input_count && session_.is_finished()) runner_.stop_strategy();
      if (std::string difference = compare_outputs(); !difference.empty()) return {kDiffered, std::move(difference)};
      const Halt* halt = session_.get_halt();
      if (halt != nullptr && halt->cause == HaltCause::kStrategyFailure && input_count_ == session_.input_count) {
        next_event_ = reader_.read_undelivered_input();
      }
      if (next_event_ == nullptr) break;
      if (stop_index_ == input_count_) {
        const std::string position = fmt::format("event {}, \"{}\" at {}", input_count_, describe_event(*next_event_),
                                                 format_time_of_day(next_event_->time));
        if (!enter_debugger(position))
          return {kMatched, fmt::format("Stopped before {}. All earlier outputs match the journal.", position)};
      }
      runner_.deliver_input(reader_.get_input(), input_count_);
      ++input_count_;
      if (input_count_ > session_.input_count) {
        return {kIncomplete,
                fmt::format("All outputs match the journal, and this build handles event {}, at which it ends. {}",
                            session_.input_count, session_.explain_incompleteness())};
      }
      next_event_ = reader_.read_event();
    }
    const std::string message = fmt::format("Replayed {} events. All outputs match the journal.", input_count_);
    if (session_.is_complete()) return {kMatched, message};
    return {kIncomplete, fmt::format("{} {}", message, session_.explain_incompleteness())};
  }

  // Consumes the strategy's new outputs and the journal's outputs before the next input.
  std::string compare_outputs() {
    std::vector<Output>& outputs = runner_.get_context().get_outputs();
    for (std::size_t index = 0;; ++index, next_event_ = reader_.read_event()) {
      const Output* expected = next_event_ != nullptr ? next_event_->get_output() : nullptr;
      const Output* actual = index < outputs.size() ? &outputs[index] : nullptr;
      if (expected == nullptr && actual == nullptr) break;
      if (expected != nullptr && actual != nullptr && *expected == *actual) continue;
      const auto describe_output = [](const Output* output) {
        return output != nullptr ? describe_event({*output}) : "nothing";
      };
      const Output& output = expected != nullptr ? *expected : *actual;
      return fmt::format("The outputs of event {} at {} differ.\n  journal: {}\n  replay:  {}", get_event_index(output),
                         format_time_of_day(output.time), describe_output(expected), describe_output(actual));
    }
    outputs.clear();
    return {};
  }

  // Returns false if no debugger is attached.
  static bool enter_debugger(std::string_view position) {
    if (!is_debugger_attached()) return false;
    fmt::print(stderr, "Stopped before {}. Set a breakpoint in the strategy and continue.\n", position);
    std::raise(SIGTRAP);
    return true;
  }

  const SessionScan& session_;
  std::optional<std::uint64_t> stop_index_;
  EventReader reader_;
  CallMonitor monitor_;
  StrategyRunner runner_;
  const SessionEvent* next_event_ = nullptr;
  std::uint64_t input_count_ = 0;
};

}  // namespace

ReplayResult replay_session(const SessionScan& session, const ReplayOptions& options) {
  if (!session.header) return {kIncomplete, session.explain_incompleteness()};
  if (session.is_finished() && options.stop_index >= session.input_count) {
    throw InputError("--until {} is past the end: the session has {} events", *options.stop_index, session.input_count);
  }
  ReplayResult result = Replayer(session, options).replay_session();
  if (result.status == kDiffered && !session.run->is_from_this_build()) {
    result.message += "\nA different build of lomond wrote this run.";
  }
  return result;
}

}  // namespace lomond
