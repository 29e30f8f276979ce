// Names the settings in which two sessions differ, by their keys in the spec.
#pragma once

#include "parity/source/session_scan.h"

namespace lomond {

// These return a list such as "build, parameter 'quantity'", or an empty string.
std::string list_strategy_changes(const SessionPair& sessions);
std::string list_venue_changes(const SessionPair& sessions);
std::string list_environment_changes(const SessionPair& sessions);

// These ignore the order of the symbols.
bool have_same_subscription(const SessionPair& sessions);
bool have_same_starting_positions(const SessionPair& sessions);

bool have_same_environment(const SessionPair& sessions);

// Returns whether two runs store one build with different nearby files. Returns false if a copy is unreadable, which a
// replay reports.
bool have_different_build_copies(const SessionPair& sessions);

// Returns whether an upgrade of lomond may have given the strategy other random numbers: earlier builds keyed them by
// the name with the suffix of an environment list.
bool has_upgraded_random_key(const SessionPair& sessions);

}  // namespace lomond
