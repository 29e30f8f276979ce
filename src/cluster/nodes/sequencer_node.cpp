// The sequencer: journals the tape, a little ahead of the live path.
#include <condition_variable>

#include "cluster/nodes/prediction_import.h"
#include "cluster/nodes/window_client.h"
#include "feed/sequencer.h"
#include "spec/tape_identity.h"

namespace lomond {
namespace {

// Beyond this lead over the window, the sequencer slows down so that its writes do not delay dependent commits. It
// never stops, because a long order delay can make a gateway wait for any later slice.
constexpr SliceIndex kLeadSlices = 48;
constexpr std::chrono::milliseconds kSlowSliceInterval(200);

}  // namespace

void run_sequencer_node(NodeContext& context) {
  std::mutex mutex;
  std::condition_variable window_changed;
  SliceIndex window_end = 0;
  EventLoop loop;
  WindowClient window_client(loop, context, [&](const FlowWindow& window) {
    const std::scoped_lock lock(mutex);
    window_end = window.is_final ? kNoSlice - kLeadSlices : window.end;
    window_changed.notify_all();
  });
  start_thread([&] {
    set_thread_class(ThreadClass::kBulk);
    const RunSpec& spec = context.get_spec();
    SequencerConfig config{.tape_path = spec.tape_path,
                           .slice_messages = spec.cluster.slice_messages,
                           .checkpoint_slices = spec.cluster.checkpoint_slices,
                           .thread_count = get_bulk_thread_count()};
    // On a cluster, the run may have started with another machine's copy of the tape.
    if (TapeFile(config.tape_path).compare_with_run(context.get_record()) == TapeMatch::kDifferent) {
      throw InputError("the sequencer's tape {} differs from the one with which the run started",
                       config.tape_path.string());
    }
    context.get_clock_policy().configure_sequencer(config, [&](SliceIndex index) {
      std::unique_lock lock(mutex);
      window_changed.wait_for(lock, kSlowSliceInterval, [&] { return index < window_end + kLeadSlices; });
    });
    run_sequencer(*context.get_directory().open_journal(), config);
    context.update_status([](NodeStatus& status) { status.is_done = true; });
  });
  if (!context.get_spec().cluster.prediction_directory.empty()) start_thread([&] { import_predictions(context); });
  context.set_ready();
  loop.run_forever();
}

}  // namespace lomond
