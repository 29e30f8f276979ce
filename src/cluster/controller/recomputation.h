// Restarts the nodes that compute a group's streams again from the tape, after the group has lost commits. See
// journal/decisions/lost-replicas.md.
#pragma once

#include "cluster/controller/configuration_draft.h"

namespace lomond {

// Returns nullopt if the run has records that do not follow from the tape and the seed.
std::optional<StreamLayout> find_recomputable_streams(const RunRecord& record);

// Adds the groups to which each session may move its stream under this configuration, so it must see every version.
void record_visited_groups(ConfigurationDraft& draft);

// Gives a new assignment to each node that may have written to the group, or follows a session that may have. A host
// that has ended returns to lost_machine, from which evacuate_machines moves it.
void recompute_group(ConfigurationDraft& draft, std::uint32_t group_index, MachineIndex lost_machine);

}  // namespace lomond
