#include "roles/coordinator/tape_observer.h"

#include "adapters/prediction/prediction_blocks.h"
#include "feed/sequencer/feed_writer.h"
#include "journal/stream_seal.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

void report_journalled_tape(NodeContext& context) {
  const auto store = context.get_directory().open_journal();
  check_feed_seals(*store, ReadMode::kFollowInBatches);
  if (const RunSpec& spec = context.get_spec(); !spec.cluster.prediction_directory.empty()) {
    for (const StrategySpec& strategy : spec.strategies) {
      for (const char* path : {"live", "sim"})
        wait_for_seal(*store, get_prediction_stream(get_session_stream(path, strategy.sim.strategy.name)));
    }
  }
  context.update_status([](NodeStatus& status) { status.is_done = true; });
}

}  // namespace lomond
