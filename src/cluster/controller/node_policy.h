// Moves nodes without a disk: off excluded machines, and off machines on which they keep failing or cannot write their
// logs.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

using SessionsByMachine = std::map<MachineIndex, std::vector<SessionAssignment>>;

// Returns the machines that could run the node instead of its own, or only that machine's replacement.
std::vector<MachineIndex> list_targets(const ConfigurationDraft& draft, NodeIndex index);
// Divides some sessions of `host` among a few of `targets`, and adds their load to `loads`, which may be empty at
// first.
SessionsByMachine spread_sessions(const ConfigurationDraft& draft, NodeIndex host,
                                  const std::vector<SessionAssignment>& sessions, std::vector<MachineIndex> targets,
                                  std::vector<double>& loads);
// Returns whether the node is a host whose sessions can move without a restart; see move_policy.h.
bool can_hand_over(const ConfigurationDraft& draft, NodeIndex index);
// Restarts the node elsewhere. Returns false if no machine can take it.
bool force_move(ConfigurationDraft& draft, NodeIndex index);
// Returns whether the node has no more work, or another machine can run it.
bool can_leave_machine(const ConfigurationDraft& draft, NodeIndex index);

// Ends the run if a node has rejected its input, or has failed on two machines or on the only possible one.
void handle_failed_nodes(ConfigurationDraft& draft);

// Spreads each host's strategies over the machines with the least load, unless it can hand them over. Ends the run if a
// node of a lost machine has no other, except for the sequencer, which waits for a machine with the tape.
void evacuate_machines(ConfigurationDraft& draft);

// For the hosts that this draft has assigned. Without a publisher, each would read the feed from the journal.
void add_missing_publishers(ConfigurationDraft& draft);

// Ends the run once the sequencer has waited for the return timeout. `waits` keeps that time between calls.
void limit_sequencer_wait(ConfigurationDraft& draft, ConditionTimer<NodeIndex>& waits);

}  // namespace lomond
