// Restarts the nodes that need it after a group may have lost commits. See journal/decisions/lost-replicas.md.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

// Returns whether all records of the run follow from the tape and the seed.
bool is_recomputable(const RunRecord& record);
StreamLayout make_stream_layout(const RunRecord& record);

// Adds the groups to which each session may move its stream under this configuration, so it must see every version.
void record_visited_groups(ConfigurationDraft& draft);

// Gives a new assignment to each node that may have read lost commits of the group. The nodes that may have written to
// it get one too, unless has_survivor: they then confirm their commits, and restart when they are done. A host that has
// ended returns to lost_machine, from which evacuate_machines moves it.
void restart_group_users(ConfigurationDraft& draft, std::uint32_t group_index, MachineIndex lost_machine,
                         bool has_survivor);

// Restarts the nodes that have outlived a rebuild once they are done, so that they check their seals.
void restart_finished_writers(ConfigurationDraft& draft);

}  // namespace lomond
