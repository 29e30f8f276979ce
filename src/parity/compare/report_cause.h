// Attributes a difference between two sequences of execution reports.
#pragma once

#include "adapters/checks/check_result.h"
#include "parity/compare/difference_cause.h"

namespace lomond {

// Explains why the sessions differ in the report after their first report_count, or returns nullopt if they do not.
// Requires equal environments and equal events so far. Unless is_report_due, a session may lack that report because it
// stopped. The result's event index is not set.
std::optional<Finding> explain_reports(const SessionPair& sessions, std::uint64_t report_count, bool is_report_due);

// Explains the mismatch that the venue of settings_owner found in `checked`. Returns nullopt if that session only lacks
// reports because it stopped. Throws like EventReader.
std::optional<Finding> explain_audit(const ComparedSession& checked, const SessionScan& settings_owner,
                                     const ReportMismatch& mismatch);

}  // namespace lomond
