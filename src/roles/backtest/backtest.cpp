#include "roles/backtest/backtest.h"

#include <unistd.h>

#include <list>

#include "adapters/drivers/simulation.h"
#include "adapters/isolation/metered_slice_source.h"
#include "adapters/isolation/python_templates.h"
#include "adapters/isolation/shared_page.h"
#include "base/allocator.h"
#include "base/diagnostic.h"
#include "base/log.h"
#include "base/parallel.h"
#include "book/selection_union.h"
#include "cluster/supervisor/strategy_limits.h"
#include "feed/sequencer/sequencer.h"
#include "feed/storage/journal_chunk_source.h"
#include "feed/storage/journal_slice_source.h"
#include "io/process.h"
#include "journal/directory/directory_store.h"
#include "roles/host/failure_tracker.h"
#include "run_store/open_run.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/strategy/heap_fill.h"
#include "runtime/stream/halt_error.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

// A larger tape is worth the time that compressing its journal takes; see journal/decisions/feed-compression.md.
constexpr std::uintmax_t kMaxUncompressedTapeSize = std::uintmax_t{1} << 30;
// Keeps the buffers of a tape with few instruments small; see journal/measurements/backtest-speed.md.
constexpr std::uint32_t kBacktestChunkSize = 4 << 20;

struct BacktestLaunch {
  SessionConfig config;
  std::string journal_directory;
  std::string builds_directory;
  std::size_t thread_count = 1;
  std::string rejection;
};

constexpr int kBacktestMonitorDescriptor = kFirstInheritedDescriptor;
// Receives the BacktestResult. It is a file, because a strategy can overwrite memory and call exit.
constexpr int kBacktestResultDescriptor = kFirstInheritedDescriptor + 1;

enum class BacktestResult : std::uint8_t { kNone, kSealed, kFeedError };

// Runs one strategy's process until its session is sealed or suspended.
class BacktestJob {
 public:
  // python_template may be null.
  BacktestJob(EventLoop& loop, const BacktestLaunch& launch, StrategyLimits limits, ProcessTemplate* python_template)
      : stream_(get_session_stream("sim", launch.config.strategy.name)),
        python_template_(python_template),
        options_{{"internal-backtest", launch.config.strategy.name},
                 encode_value(launch),
                 {monitor_.get_descriptor(), result_file_.get()}},
        failures_(launch.config.strategy.name, *monitor_),
        process_(loop, *monitor_, limits,
                 [this](const std::string& warning) { print_diagnostic("warning: {}: {}\n", stream_, warning); }),
        limit_check_(loop, [this] { process_.enforce_limits(); }) {
    process_.set_memory_check([this] { return monitor_.is_intact(); });
    limit_check_.schedule_periodic(HangDetector::kCheckInterval);
    start_process();
  }

  bool has_ended() const { return result_ == BacktestResult::kSealed || has_feed_error() || is_suspended(); }
  bool is_suspended() const { return failures_.get_suspension().has_value(); }
  std::string describe_suspension() const {
    return fmt::format("{} is suspended: {}", stream_, *failures_.get_suspension());
  }
  bool has_feed_error() const { return result_ == BacktestResult::kFeedError; }

 private:
  void start_process() {
    const bool has_template = python_template_ != nullptr && python_template_->is_prepared();
    options_.process_template = has_template ? python_template_ : nullptr;
    process_.start_process(options_, [this](const ProcessExit& process_exit) {
      check_system_call(pread(result_file_.get(), &result_, sizeof(result_), 0), "pread");
      if (has_ended()) return;
      monitor_.reset();
      failures_.record_exit(process_exit);
      if (!is_suspended()) return start_process();
      print_diagnostic("warning: {}\n", describe_suspension());
    });
  }

  std::string stream_;
  ProcessTemplate* python_template_;
  SharedPage<CallMonitor> monitor_;
  FileDescriptor result_file_ = create_memory_file(0);
  ChildOptions options_;
  FailureTracker failures_;
  StrategyProcess process_;
  Timer limit_check_;
  BacktestResult result_ = BacktestResult::kNone;
};

// Returns the uncompressed size of the tape whose whole feed is in `store`.
std::uintmax_t read_tape_size(JournalStore& store) {
  for (JournalChunkSource source(store, ReadMode::kCommitted);;) {
    if (const SliceManifest& manifest = source.require_manifest(); manifest.info.is_last) return manifest.tape_offset;
  }
}

void write_feed(const RunArchive& archive) {
  const RunSpec& spec = archive.get_spec();
  std::filesystem::remove_all(archive.get_journal_directory());
  claim_local_journal(archive.get_journal_directory(), archive.get_record().get_journal_identity());
  const auto earlier_run = is_run_directory(spec.tape_path) ? std::optional(open_run(spec.tape_path)) : std::nullopt;
  const auto earlier_store = earlier_run ? earlier_run->open_store() : nullptr;
  const bool is_small = (earlier_store ? read_tape_size(*earlier_store) : std::filesystem::file_size(spec.tape_path)) <=
                        kMaxUncompressedTapeSize;
  run_sequencer(*create_local_journal(archive.get_journal_directory()),
                {.tape_path = spec.tape_path,
                 .slice_messages = spec.cluster.slice_messages,
                 .checkpoint_slices = 0,
                 .thread_count = std::min<std::size_t>(get_core_count(), 8),
                 .end_time = spec.get_clock_config().end_time,
                 .compression = is_small ? ChunkCompression::kNone : ChunkCompression::kByInstrument,
                 .max_chunk_size = kBacktestChunkSize,
                 .earlier_store = earlier_store.get(),
                 .selection = unite_selections(
                     spec.strategies, [](const StrategySpec& strategy) { return strategy.sim.strategy.symbols; })});
}

std::string run_strategies(const RunArchive& archive) {
  const RunSpec& spec = archive.get_spec();
  const std::size_t thread_count = std::clamp<std::size_t>(get_core_count() / spec.strategies.size(), 1, 8);
  EventLoop loop;
  PythonTemplates templates(loop, kBacktestTemplateCommand, spec.cluster.callback_timeout);
  // The first strategies start at once, and so before any template is ready.
  const auto find_template = [&](const StrategySpec& strategy) -> ProcessTemplate* {
    if (strategy.sim.strategy.kind != StrategyKind::kPython || spec.strategies.size() <= get_core_count())
      return nullptr;
    return &templates.get_template("sim", strategy.sim.strategy, strategy.library_imports);
  };
  std::list<BacktestJob> jobs;
  std::string suspension;
  for (auto strategy = spec.strategies.begin(); strategy != spec.strategies.end() || !jobs.empty();) {
    for (; strategy != spec.strategies.end() && jobs.size() < get_core_count(); ++strategy) {
      jobs.emplace_back(loop,
                        BacktestLaunch{strategy->sim, archive.get_journal_directory(), archive.get_builds_directory(),
                                       thread_count, strategy->rejection},
                        get_strategy_limits(spec.cluster, strategy->sim.strategy), find_template(*strategy));
    }
    loop.run_once();
    if (std::ranges::any_of(jobs, &BacktestJob::has_feed_error))
      throw Error("a strategy could not use the journal in {}", archive.get_directory().string());
    for (const BacktestJob& job : jobs) {
      if (job.is_suspended() && suspension.empty()) suspension = job.describe_suspension();
    }
    jobs.remove_if([](const BacktestJob& job) { return job.has_ended(); });
  }
  return suspension;
}

[[noreturn]] void run_backtest_session(const BacktestLaunch& launch, CallMonitor& monitor) {
  const StrategyConfig& strategy = launch.config.strategy;
  const SessionSetup setup{
      .header = {launch.config},
      .stream = get_session_stream("sim", strategy.name),
      .create_strategy = [&] { return load_strategy(strategy, launch.builds_directory, "sim", launch.rejection); },
      .wait_for_commits = false};
  set_log_name(setup.stream);
  const HeapFill heap_fill(monitor, "sim");
  BacktestResult result = BacktestResult::kSealed;
  try {
    add_shared_inputs_of_run(Path(launch.builds_directory).parent_path());
    check_shared_inputs(launch.config);
    const auto store = create_local_journal(launch.journal_directory, journal::Compression::kFast);
    JournalSliceSource journal_slices(*store, ReadMode::kCommitted, strategy.symbols, true, launch.thread_count);
    MeteredSliceSource slices(journal_slices, monitor);
    run_simulation(setup, *store, slices, monitor);
  } catch (const InfrastructureError&) {
    throw;
  } catch (const Error& error) {
    log_error("{}", error.what());
    result = BacktestResult::kFeedError;
  }
  check_system_call(pwrite(kBacktestResultDescriptor, &result, sizeof(result), 0), "pwrite");
  exit_strategy_process(monitor);
}

}  // namespace

std::string run_backtest(const RunArchive& archive) {
  retain_freed_memory();
  write_feed(archive);
  // A strategy's process reads its books and slices at random. The C library takes this setting only at its start.
  setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1", 0);
  return run_strategies(archive);
}

void run_backtest_template_process() {
  serve_strategy_template();
  run_backtest_process();
}

void run_backtest_process() {
  retain_freed_memory();
  configure_strategy_process();
  const auto launch = decode_value<BacktestLaunch>(to_bytes(read_all(STDIN_FILENO)));
  const SharedPage<CallMonitor> monitor{FileDescriptor(kBacktestMonitorDescriptor)};
  run_with_error_recording(*monitor, [&] { run_backtest_session(launch, *monitor); });
  __builtin_unreachable();
}

}  // namespace lomond
