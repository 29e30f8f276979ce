// `--predict-from`: brings an earlier run's orders to the workers, wherever they run, through this run's journal.
#pragma once

#include "roles/node/node_context.h"

namespace lomond {

// Writes and seals the prediction stream of each `sim` and `live` session, and continues after a restart. A stream ends
// where the earlier run cannot be read, with one warning for the run.
void import_predictions(NodeContext& context);

}  // namespace lomond
