// Lets the controller learn that the tape is journalled although the sequencer's machine is gone.
#pragma once

#include "roles/node/node_context.h"

namespace lomond {

// Waits until every stream of the sequencer is sealed, and then sets is_done in the node's status.
void report_journalled_tape(NodeContext& context);

}  // namespace lomond
