#include "roles/coordinator/tape_observer.h"

#include "adapters/prediction/prediction_blocks.h"
#include "feed/storage/journal_chunk_source.h"
#include "journal/stream_seal.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

void report_journalled_tape(NodeContext& context) {
  const auto store = context.get_directory().open_journal();
  wait_for_seal(*store, kManifestStream);  // The feed's other streams are sealed before it.
  if (const RunSpec& spec = context.get_spec(); !spec.cluster.prediction_directory.empty()) {
    for (const StrategySpec& strategy : spec.strategies) {
      for (const char* path : {"live", "sim"})
        wait_for_seal(*store, get_prediction_stream(get_session_stream(path, strategy.sim.strategy.name)));
    }
  }
  context.update_status([](NodeStatus& status) { status.is_done = true; });
}

}  // namespace lomond
