#include "parity/compare/child_replayer.h"

#include <fcntl.h>
#include <unistd.h>

#include "adapters/checks/session_replay.h"
#include "adapters/isolation/metered_slice_source.h"
#include "adapters/isolation/strategy_process.h"
#include "base/text/text.h"
#include "io/process.h"
#include "io/temporary_directory.h"
#include "parity/compare/replay.h"
#include "parity/stored_run/bundle.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/strategy/heap_fill.h"
#include "runtime/stream/shared_inputs.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxQuotedLogSize = 300;
constexpr int kMaxReplayAttempts = 8;

struct ReplayRequest {
  std::string run_path;
  std::string path;
  std::string strategy_name;
  RecordDigest records;
  std::string process_path;
  SymbolSelection session_symbols;
  StrategyConfig strategy;
  std::vector<Bytes> shared_inputs;  // Of `strategy`.
  std::string builds_directory;
  std::string result_path;
  RuleVersions strategy_rules;
};

// Repeats a child that was killed from outside.
ProcessExit run_child(const ChildOptions& options, CallMonitor& monitor, const RunContents& run) {
  EventLoop loop;
  StrategyProcess process(
      loop, monitor, {.callback_timeout = run.callback_timeout, .memory_mib = run.strategy_memory_mib},
      [](const std::string&) {}, options.log_descriptor);
  for (int attempt = 1;; ++attempt) {
    ProcessExit result = process.run_to_exit(options);
    if (result.kind != ProcessExit::Kind::kOutsideKill || attempt == kMaxReplayAttempts) return result;
  }
}

}  // namespace

CheckResult replay_in_child_process(const SessionScan& session, const SessionScan& strategy_owner,
                                    const std::string& process_path) {
  const TemporaryDirectory directory;
  ReplayRequest request{session.run->get_location().path,
                        session.path,
                        session.strategy_name,
                        session.records,
                        process_path,
                        session.get_config().strategy.symbols,
                        apply_defaults_of_rules(strategy_owner.get_config().strategy, session.header->rules),
                        export_shared_inputs(list_shared_inputs(strategy_owner.get_config().strategy)),
                        strategy_owner.run->get_location().builds_directory,
                        directory.get_path() / "result",
                        strategy_owner.header->rules};
  if (session.run->get_location().is_journal_remote) {
    request.run_path = directory.get_path() / "session.bundle";
    write_bundle(*session.run, session.get_config().strategy, {&session.path, 1}, request.run_path);
  }
  const Path log_path = directory.get_path() / "log";
  const FileDescriptor log = open_file(log_path, O_WRONLY | O_CREAT);
  const FileDescriptor monitor_file = create_memory_file(sizeof(CallMonitor));
  const SharedMapping mapping(monitor_file.get(), true);
  CallMonitor& monitor = *std::construct_at(mapping.get_data<CallMonitor>());
  const ChildOptions options{{kReplayCheckCommand}, encode_value(request), {monitor_file.get()}, log.get()};

  const ProcessExit child_exit = run_child(options, monitor, strategy_owner.run->get_contents());
  if (std::filesystem::exists(request.result_path))
    return decode_value<CheckResult>(to_bytes(read_file(request.result_path)));
  if (child_exit.kind == ProcessExit::Kind::kOwnExit && child_exit.call != CallMonitor::kNoCall &&
      is_exception_or_crash(child_exit.halt_cause, child_exit.reason)) {
    return ReplayFailure{get_call_event_index(child_exit.call),
                         fmt::format("{}, in {}", child_exit.reason, describe_call(child_exit.call))};
  }
  const std::string text = read_file(log_path);
  return CheckAborted{
      fmt::format("{}, in {}: {}", child_exit.reason, describe_call(child_exit.call),
                  trim_whitespace(text.substr(text.size() - std::min(text.size(), kMaxQuotedLogSize))))};
}

void serve_replay_request() {
  const auto request = decode_value<ReplayRequest>(to_bytes(read_all(STDIN_FILENO)));
  import_shared_inputs(request.shared_inputs);
  configure_strategy_process();
  // The parent deletes this directory, with any bundle or build that is unpacked there.
  setenv("TMPDIR", Path(request.result_path).parent_path().c_str(), 1);
  const SharedMapping monitor(kFirstInheritedDescriptor, true);
  const HeapFill heap_fill(*monitor.get_data<CallMonitor>(), request.process_path,
                           get_path_variations(request.strategy_rules));
  const auto run = std::filesystem::is_directory(request.run_path)
                       ? std::make_unique<RunReader>(RunArchive(request.run_path))
                       : open_bundle(request.run_path);
  std::string package_change;
  const auto load_build = [&] {
    return load_stored_strategy(request.strategy, request.builds_directory, request.strategy_rules, package_change);
  };
  const auto write_result = [&](const CheckResult& result) {
    // Other code than the run's proves nothing by a difference.
    const bool is_void = !package_change.empty() && (std::holds_alternative<OutputMismatch>(result) ||
                                                     std::holds_alternative<ReplayFailure>(result));
    replace_file(request.result_path,
                 to_text(encode_value(is_void ? CheckResult(CheckAborted{package_change}) : result)));
  };
  const ReplayCheck check{request.strategy, load_build, write_result};
  const auto run_slices = run->open_slices(request.session_symbols);
  MeteredSliceSource slices(*run_slices, *monitor.get_data<CallMonitor>());
  const SessionScan session{
      .run = run.get(), .path = request.path, .strategy_name = request.strategy_name, .records = request.records};
  run_with_error_recording(*monitor.get_data<CallMonitor>(), [&] {
    run_replay_check(check, *session.open_records(0), slices, *monitor.get_data<CallMonitor>());
  });
  _exit(0);  // No limit applies to a plugin's static destructors.
}

}  // namespace lomond
