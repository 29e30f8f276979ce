#include "roles/sequencer/prediction_import.h"

#include "adapters/prediction/prediction_blocks.h"
#include "base/parallel.h"
#include "run_store/open_run.h"
#include "runtime/stream/session_reader.h"
#include "strategy_package/build_change.h"

namespace lomond {
namespace {

// Sessions wait for their streams. Copying a short one is mostly round trips, so this does not depend on the cores.
constexpr std::size_t kImportThreadCount = 16;

class PredictionImporter {
 public:
  explicit PredictionImporter(NodeContext& context) : context_(context), spec_(context.get_spec()) {
    run_or_warn([this] { earlier_run_ = open_run(spec_.cluster.prediction_directory); });
  }

  std::size_t get_session_count() const { return 2 * spec_.strategies.size(); }

  // Several threads may call it, and share the sessions.
  void import_sessions() {
    const auto journal = context_.get_directory().open_journal();
    std::unique_ptr<JournalStore> earlier_journal;
    if (earlier_run_) run_or_warn([&] { earlier_journal = earlier_run_->open_store(); });
    for (std::size_t index = next_index_++; index < get_session_count(); index = next_index_++) {
      const StrategySpec& strategy = spec_.strategies[index / 2];
      const SessionConfig& config = index % 2 == 0 ? strategy.live : strategy.sim;
      const std::string& name = config.strategy.name;
      const std::string stream = get_session_stream(index % 2 == 0 ? "live" : "sim", name);
      const auto sink = journal->open_sink(get_prediction_stream(stream), StreamClass::kBulk);
      if (earlier_journal && !sink->is_sealed()) {
        const bool is_backtest = earlier_run_->get_record().kind == RunKind::kBacktest;
        run_or_warn([&] {
          copy_orders(*earlier_journal, is_backtest ? get_session_stream("sim", name) : stream, config, *sink);
        });
      }
      sink->seal_stream();
    }
  }

 private:
  bool has_same_feed_and_program() const {
    const RunRecord& current = context_.get_launch().plan.record;
    const RunRecord& earlier = earlier_run_->get_record();
    // A large tape has no hash yet.
    const bool is_same_tape = current.tape_hash && earlier.tape_hash
                                  ? current.tape_hash == earlier.tape_hash
                                  : current.tape_fingerprint == earlier.tape_fingerprint;
    return is_same_tape && current.program_hash == earlier.program_hash && !current.has_mixed_builds &&
           !earlier.has_mixed_builds && spec_.get_clock_config().end_time == earlier.spec.get_clock_config().end_time;
  }

  bool has_same_file_metadata(const StrategyConfig& strategy) const {
    return !have_different_file_metadata(Path(context_.get_launch().directory) / "builds" / strategy.build,
                                         earlier_run_->get_builds_directory() / strategy.build);
  }

  void copy_orders(JournalStore& earlier_journal, const std::string& stream, const SessionConfig& config,
                   RecordSink& sink) const {
    const auto source = earlier_journal.open_source(stream, 0, ReadMode::kCommitted);
    const std::optional<SessionHeader> header = read_session_header(*source);
    const std::uint64_t saved_count = sink.get_record_count();
    std::uint64_t block_count = 0;
    // The saved blocks may come from another directory, with which the run started.
    const bool is_reproducible = saved_count == 0 && header && header->config == config &&
                                 has_same_feed_and_program() && has_same_file_metadata(config.strategy);
    PredictionWriter writer(is_reproducible, [&](ByteSpan block) {
      if (++block_count > saved_count) sink.append_record(block);
    });
    while (const auto record = source->read_record()) writer.add_record(*record);
    writer.flush_block();
    if (!source->is_sealed()) throw Error("stream {} is missing, unfinished or damaged", stream);
  }

  void run_or_warn(const std::function<void()>& operation) {
    try {
      operation();
    } catch (const std::exception& error) {
      std::call_once(warning_flag_, [&] {
        context_.update_status([&](NodeStatus& status) {
          status.warnings.push_back(fmt::format("--predict-from {} lacks orders, which costs only time: {}",
                                                spec_.cluster.prediction_directory, error.what()));
        });
      });
    }
  }

  NodeContext& context_;
  const RunSpec& spec_;
  std::once_flag warning_flag_;
  std::optional<RunArchive> earlier_run_;
  std::atomic<std::size_t> next_index_ = 0;
};

}  // namespace

void import_predictions(NodeContext& context) {
  set_thread_class(ThreadClass::kNormal);
  PredictionImporter importer(context);
  const std::size_t thread_count = std::min(kImportThreadCount, importer.get_session_count());
  run_in_parallel(thread_count, thread_count, [&](std::size_t) { importer.import_sessions(); });
}

}  // namespace lomond
