#include "parity/compare/replay.h"

#include <csignal>

#include "adapters/checks/session_replay.h"
#include "adapters/checks/stored_session_runner.h"
#include "base/diagnostic.h"
#include "base/text/units.h"
#include "parity/source/event_reader.h"
#include "runtime/strategy/heap_fill.h"
#include "runtime/stream/halt_error.h"
#include "strategy_package/build_archive.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

using enum ReplayResult::Status;

bool is_debugger_attached() { return read_file("/proc/self/status").find("TracerPid:\t0\n") == std::string::npos; }

std::unique_ptr<Strategy> load_build(const SessionScan& session, const Path& build_path, std::string& package_change) {
  StrategyConfig strategy = session.get_config().strategy;
  if (!build_path.empty()) {
    strategy.kind = is_python_build(build_path) ? StrategyKind::kPython : StrategyKind::kLibrary;
    strategy.build = std::filesystem::absolute(build_path);
  }
  return load_stored_strategy(apply_defaults_of_rules(strategy, session.header->rules),
                              session.run->get_location().builds_directory, session.header->rules, package_change);
}

// A strategy that reads uninitialized memory may reach an event or repeat a halt only in a process of its own path.
std::string select_process_path(const SessionScan& session, const ReplayOptions& options) {
  if (!options.process_path.empty()) return options.process_path;
  return options.stop_index || session.get_halt() != nullptr ? session.path : "replay";
}

// A crash in Lomond's code during a callback is a failure of the worker.
bool is_halt_in_failed_call(const Halt& halt) {
  return halt.cause == HaltCause::kStrategyFailure || (halt.cause == HaltCause::kWorkerFailure && halt.is_at_input);
}

class InteractiveReplay {
 public:
  InteractiveReplay(const SessionScan& session, const ReplayOptions& options, std::string& package_change)
      : session_(session),
        stop_index_(options.stop_index),
        uses_pdb_(options.uses_pdb),
        source_(session.open_records()),
        slices_(session.run->open_slices(session.get_config().strategy.symbols)),
        recorded_(*session.header, *source_, *slices_),
        heap_fill_(monitor_, select_process_path(session, options), get_path_variations(session.header->rules)),
        runner_(*session.header, load_build(session, options.build_path, package_change), monitor_) {}

  ReplayResult replay_session() {
    try {
      return replay_events();
    } catch (const HaltError& error) {
      const bool is_recorded = session_.get_halt() != nullptr && replay_.get_input_count() == session_.input_count;
      return {is_recorded ? kIncomplete : kDiffered,
              fmt::format("The strategy halted at event {}: {}", replay_.get_input_count(), error.what())};
    }
  }

 private:
  ReplayResult replay_events() {
    // The outputs of on_start have event index 0.
    if (stop_index_ == 0U && !enter_debugger("on_start")) return {kMatched, "Stopped before on_start."};
    if (const auto mismatch = replay_.replay_inputs(stop_index_.value_or(UINT64_MAX)))
      return report_mismatch(*mismatch);
    if (const Input* input = replay_.get_next_input()) {
      if (const auto result = stop_before(describe_next_input(*input))) return *result;
      if (const auto mismatch = replay_.replay_inputs()) return report_mismatch(*mismatch);
    }
    const std::uint64_t input_count = replay_.get_input_count();
    if (const Halt* halt = session_.get_halt(); halt != nullptr && is_halt_in_failed_call(*halt))
      return repeat_failed_call(*halt);
    const std::string message = fmt::format("Replayed {} events. All outputs match the journal.", input_count);
    if (session_.is_complete()) return {kMatched, message};
    return {kIncomplete, fmt::format("{} {}", message, session_.explain_incompleteness())};
  }

  // Makes the calls that can follow the stream's last event.
  ReplayResult repeat_failed_call(const Halt& halt) {
    const std::uint64_t event_index = replay_.get_input_count();
    const Input* input = recorded_.read_undelivered_input();
    std::string position = "on_stop";
    if (input != nullptr) position = halt.is_at_input ? describe_next_input(*input) : "on_save";
    if (const auto result = stop_index_ == event_index ? stop_before(position) : std::nullopt) return *result;
    if (input == nullptr) {
      runner_.stop_strategy();
    } else {
      if (!halt.is_at_input) runner_.save_state();
      runner_.deliver_input(*input, event_index);
    }
    return {kIncomplete,
            fmt::format("All outputs match the journal, and this build handles event {}, at which it ends. {}",
                        event_index, session_.explain_incompleteness())};
  }

  std::string describe_next_input(const Input& input) {
    return fmt::format("event {}, \"{}\" at {}", replay_.get_input_count(),
                       describe_event(make_input_event(input, recorded_)), format_time_of_day(input.delivery_time));
  }

  // Returns nullopt if a debugger has continued.
  std::optional<ReplayResult> stop_before(const std::string& position) {
    if (enter_debugger(position)) return std::nullopt;
    return ReplayResult{kMatched, fmt::format("Stopped before {}. All earlier outputs match the journal.", position)};
  }

  ReplayResult report_mismatch(const OutputMismatch& mismatch) {
    replay_.verify_inputs();
    std::optional<Output> saved;
    if (mismatch.output_index < replay_.get_saved_outputs().size())
      saved = replay_.get_saved_outputs()[mismatch.output_index];
    const auto describe_output = [](const std::optional<Output>& output) {
      return output ? describe_event({*output}) : "nothing";
    };
    const Output& output = saved ? *saved : *mismatch.output;
    return {kDiffered,
            fmt::format("The outputs of event {} at {} differ.\n  journal: {}\n  replay:  {}", get_event_index(output),
                        format_time_of_day(output.time), describe_output(saved), describe_output(mismatch.output))};
  }

  // Returns false if no debugger is attached.
  bool enter_debugger(std::string_view position) const {
    if (!uses_pdb_ && !is_debugger_attached()) return false;
    print_diagnostic("Stopped before {}. Set a breakpoint in the strategy and continue.\n", position);
    std::raise(SIGTRAP);
    return true;
  }

  const SessionScan& session_;
  std::optional<std::uint64_t> stop_index_;
  bool uses_pdb_;
  std::unique_ptr<RecordSource> source_;
  std::unique_ptr<SliceSource> slices_;
  RecordedSession recorded_;
  CallMonitor monitor_{.current_call = make_call_id(CallKind::kConstructor, 0)};
  HeapFill heap_fill_;
  StoredSessionRunner runner_;
  SessionReplay replay_{recorded_, runner_};
};

}  // namespace

ReplayResult replay_session(const SessionScan& session, const ReplayOptions& options) {
  if (!session.header) return {kIncomplete, session.explain_incompleteness()};
  if (!session.coverage.is_replayable) {
    throw InputError(
        "'{}' cannot be replayed, because the run does not have its code; `lomond export` shows its orders",
        session.strategy_name);
  }
  if (session.is_finished() && options.stop_index >= session.input_count) {
    throw InputError("--until {} is past the end: the session has {} events", *options.stop_index, session.input_count);
  }
  if (options.uses_pdb) {
    const bool is_python = options.build_path.empty() ? session.get_config().strategy.kind == StrategyKind::kPython
                                                      : is_python_build(options.build_path);
    if (!is_python) throw InputError("--pdb needs a Python strategy; run this one with gdb --args");
    // python/loader.py then handles SIGTRAP.
    setenv("LOMOND_PDB", "1", 1);
  }
  std::string package_change;
  ReplayResult result = InteractiveReplay(session, options, package_change).replay_session();
  if (result.status == kDiffered && !package_change.empty())
    result.message += fmt::format("\nA possible cause: {}.", package_change);
  if (result.status == kDiffered && !session.run->is_from_this_build()) {
    result.message += "\nA different build of lomond wrote this run.";
  }
  return result;
}

}  // namespace lomond
