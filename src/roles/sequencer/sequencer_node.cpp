// The sequencer: journals the tape, a little ahead of the live path.
#include <condition_variable>

#include "base/log.h"
#include "base/parallel.h"
#include "feed/sequencer/feed_writer.h"
#include "feed/sequencer/sequencer.h"
#include "journal/client/replicated_store.h"
#include "roles/node/coordinator_client.h"
#include "roles/node/node_intervals.h"
#include "roles/sequencer/prediction_import.h"
#include "run_store/open_run.h"
#include "spec/tape_identity.h"

namespace lomond {
namespace {

// Beyond this lead over the window, the sequencer slows down. Thus its writes do not delay dependent commits, and `sim`
// stays within the slices that publishers hold for `live`. It never stops, because a long order delay can make a
// gateway wait for any later slice.
constexpr SliceIndex kLeadSlices = 20;
// A commit waits for the slowest of the feed's groups, and then for the manifests.
constexpr std::size_t kUnpacedBatchSlices = 8;

// It takes all cores of a machine without a host. A second thread works while the first waits for a commit.
std::size_t choose_sequencer_thread_count(const NodeContext& context) {
  constexpr std::size_t kMaxThreadCount = 16;
  bool has_local_host = false;
  for (NodeIndex index = 0; const NodeSpec& node : context.get_topology())
    has_local_host |= context.get_directory().is_node_colocated(index++) && node.role == Role::kHost;
  return std::clamp<std::size_t>(has_local_host ? get_bulk_thread_count() : get_core_count(), 2, kMaxThreadCount);
}

}  // namespace

void run_sequencer_node(NodeContext& context) {
  std::mutex mutex;
  std::condition_variable window_changed;
  SliceIndex window_end = 0;
  EventLoop loop;
  CoordinatorClient coordinator_client(loop, context, [&](const EngineWindow& window) {
    const std::scoped_lock lock(mutex);
    window_end = window.is_final ? kNoSlice - kLeadSlices : window.end;
    window_changed.notify_all();
  });
  std::atomic<int> task_count = 2;
  const auto finish_task = [&] {
    if (--task_count == 0) context.update_status([](NodeStatus& status) { status.is_done = true; });
  };
  start_thread([&] {
    set_thread_class(ThreadClass::kBulk);
    JournalAddress address = context.get_directory().get_journal_address();
    address.forwards_bulk_records = true;
    const auto store = connect_journal(std::move(address));
    if (check_feed_seals(*store, ReadMode::kCommitted)) return finish_task();
    const RunSpec& spec = context.get_spec();
    SequencerConfig config{.tape_path = spec.tape_path,
                           .slice_messages = spec.cluster.slice_messages,
                           .checkpoint_slices = spec.cluster.checkpoint_slices,
                           .thread_count = choose_sequencer_thread_count(context),
                           .expected_tape_hash = context.get_record().tape_hash};
    log_info("compressing the tape on {} threads", config.thread_count);
    // On a cluster, the run may have started with another machine's copy of the tape.
    if (TapeFile(config.tape_path).compare_with_run(context.get_record()) == TapeMatch::kDifferent) {
      throw InputError("the sequencer's tape {} differs from the one with which the run started",
                       config.tape_path.string());
    }
    std::optional<RunArchive> earlier_run;
    std::unique_ptr<JournalStore> earlier_store;
    if (is_run_directory(config.tape_path)) {
      earlier_store = earlier_run.emplace(open_run(config.tape_path)).open_store();
      config.earlier_store = earlier_store.get();
      config.selection = context.get_launch().plan.feed_symbols;
    }
    const std::chrono::nanoseconds slow_interval(
        std::max(kMinSlowSliceInterval, kSlowTimePerMessage * config.slice_messages));
    // The window follows the slowest host, which must not set the pace of independent ones. Copied slices can be so
    // small that the lead would last less than the pauses of the nodes that follow the manifests.
    const bool is_paced = !earlier_run && (!are_hosts_independent(context) || spec.cluster.hosts == 1);
    if (!is_paced) config.max_batch_slices = kUnpacedBatchSlices;
    context.get_clock_policy().configure_sequencer(config, [&](SliceIndex index) {
      std::unique_lock lock(mutex);
      window_changed.wait_for(lock, slow_interval, [&] { return !is_paced || index < window_end + kLeadSlices; });
    });
    const std::uint64_t message_count = run_sequencer(*store, config);
    context.update_status([&](NodeStatus& status) { status.message_count = message_count; });
    finish_task();
  });
  start_thread([&] {
    if (!context.get_spec().cluster.prediction_directory.empty()) import_predictions(context);
    finish_task();
  });
  context.set_ready();
  loop.run_forever();
}

}  // namespace lomond
