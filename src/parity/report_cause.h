// Attributes a difference between two sequences of execution reports.
#pragma once

#include "parity/difference_cause.h"

namespace lomond {

// Explains why the sessions differ in the report after their first report_count, or returns nullopt if they do not.
// Requires equal environments and equal events so far. Unless is_report_due, a session may lack that report because it
// stopped. The result's event index is not set.
std::optional<Finding> explain_reports(const SessionPair& sessions, std::uint64_t report_count, bool is_report_due);

}  // namespace lomond
