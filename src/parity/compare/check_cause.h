// Turns the mismatch that a replay or an audit found into a divergence with its event and context.
#pragma once

#include "adapters/checks/check_result.h"
#include "parity/compare/difference_cause.h"

namespace lomond {

// `settings_owner` is the session whose strategy or venue ran the check. Returns nullopt if the check passed or was
// aborted, or if the checked session stopped before the mismatch. Throws Error for a damaged journal.
std::optional<Finding> explain_check(const ComparedSession& checked, const SessionScan& settings_owner,
                                     const CheckResult& result);

// Compares the feeds of two sessions without their delivery times. Returns a finding for each session that received
// the first differing event. Throws Error for a damaged journal.
std::vector<Finding> compare_feeds(const SessionPair& sessions);

}  // namespace lomond
