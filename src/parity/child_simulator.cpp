#include "parity/child_simulator.h"

#include <fcntl.h>
#include <unistd.h>

#include "adapters/hang_detector.h"
#include "adapters/simulation.h"
#include "base/text.h"
#include "base/units.h"
#include "io/process.h"
#include "io/temporary_directory.h"
#include "journal/directory_store.h"
#include "parity/bundle.h"
#include "runtime/strategy_loader.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxQuotedLogSize = 300;

struct SimulationRequest {
  std::string run_path;
  std::string journal_directory;
  SessionConfig config;
  std::optional<RecordedEnvironment> stamps;
};

// Returns how the child failed, or an empty string.
std::string run_child(const ChildOptions& options, const CallMonitor& monitor, Duration callback_timeout) {
  EventLoop loop;
  std::optional<int> status;
  const ChildProcess child(loop, options, [&](int wait_status) { status = wait_status; });
  for (HangDetector detector(monitor, callback_timeout); !status; loop.run_once(HangDetector::kCheckInterval)) {
    if (detector.check_for_hang(child.get_pid()))
      return fmt::format("a callback took more than {}", format_duration(callback_timeout));
  }
  return *status == 0 ? "" : "the process ended with " + describe_wait_status(*status);
}

}  // namespace

std::shared_ptr<JournalStore> simulate_in_child_process(const RunReader& run, const SessionConfig& config,
                                                        const std::optional<RecordedEnvironment>& stamps) {
  const auto directory = std::make_shared<TemporaryDirectory>();
  SimulationRequest request{run.get_location().path, directory->get_path() / "journal", config, stamps};
  if (run.get_location().is_journal_remote) {
    request.run_path = directory->get_path() / "feed.bundle";
    write_bundle(run, config.strategy, {}, request.run_path);
  }
  const Path log_path = directory->get_path() / "log";
  const FileDescriptor log = open_file(log_path, O_WRONLY | O_CREAT);
  const FileDescriptor monitor_file = create_memory_file(sizeof(CallMonitor));
  const SharedMapping mapping(monitor_file.get(), true);
  CallMonitor& monitor = *std::construct_at(mapping.get_data<CallMonitor>());
  const ChildOptions options{{kSimulationCommand}, encode_value(request), {monitor_file.get()}, log.get()};

  std::string failure = run_child(options, monitor, run.get_contents().callback_timeout);
  if (!failure.empty() && monitor.current_call != CallMonitor::kNoCall) {
    // A second process halts before the fatal call, so that the events before it can be compared.
    monitor.fatal_event_index = monitor.current_call.exchange(CallMonitor::kNoCall);
    failure.copy(monitor.fatal_reason.data(), monitor.fatal_reason.size() - 1);
    std::filesystem::remove_all(request.journal_directory);
    failure = run_child(options, monitor, run.get_contents().callback_timeout);
  }
  if (!failure.empty()) {
    const std::string text = read_file(log_path);
    throw Error("{}: {}", failure,
                trim_whitespace(text.substr(text.size() - std::min(text.size(), kMaxQuotedLogSize))));
  }
  return {open_journal_directory(request.journal_directory).release(),
          [directory](JournalStore* store) { delete store; }};
}

void serve_simulation_request() {
  const auto request = decode_value<SimulationRequest>(to_bytes(read_all(STDIN_FILENO)));
  const SharedMapping monitor(kFirstInheritedDescriptor, true);
  const auto run = std::filesystem::is_directory(request.run_path)
                       ? std::make_unique<RunReader>(RunArchive(request.run_path))
                       : open_bundle(request.run_path);
  const StrategyConfig& strategy = request.config.strategy;
  const SessionSetup setup{
      .header = {request.config},
      .stream = get_session_stream(kReconcilePath, strategy.name),
      .create_strategy = [&] { return load_strategy(strategy, run->get_location().builds_directory); },
      .wait_for_commits = false};
  run_simulation(setup, *create_local_journal(request.journal_directory), *run->open_slices(strategy.symbols, true),
                 *monitor.get_data<CallMonitor>(), request.stamps ? &*request.stamps : nullptr);
}

}  // namespace lomond
