// Machines that join or leave a running launch, and the choice of its voters.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

// Chooses the voters of a first configuration.
void choose_voters(ConfigurationDraft& draft);
// Replaces the voters that are silent or leaving, through a version that needs majorities of the old and the new ones.
void replace_voters(ConfigurationDraft& draft);

// Gives each leaving machine a nearly idle one that takes all its nodes, if there is one.
void choose_replacements(ConfigurationDraft& draft);
// Moves the replicas of leaving machines, and tells those machines when they may exit. Stops the run if most are
// leaving.
void release_leaving_machines(ConfigurationDraft& draft);

// It must be the last edit of a draft, because LaunchSetup has the added machines only after the commit.
void apply_membership_change(ConfigurationDraft& draft);

}  // namespace lomond
