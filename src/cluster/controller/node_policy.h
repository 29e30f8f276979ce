// Moves nodes without a disk: off excluded machines, and off machines on which they keep failing or cannot write their
// logs.
#pragma once

#include "cluster/controller/configuration_draft.h"

namespace lomond {

// Returns whether the node has no more work, or another machine can run it.
bool can_leave_machine(const ConfigurationDraft& draft, NodeIndex index);

// Ends the run if a node has rejected its input, or has failed on two machines or on the only possible one.
void handle_failed_nodes(ConfigurationDraft& draft);

// Spreads each host's strategies over the machines with the least load. Ends the run if a node of a lost machine has no
// other, except for the sequencer, which waits for a machine with the tape.
void evacuate_machines(ConfigurationDraft& draft);

// Ends the run once the sequencer has waited for the return timeout. `waits` keeps that time between calls.
void limit_sequencer_wait(ConfigurationDraft& draft, ConditionTimer<NodeIndex>& waits);

}  // namespace lomond
