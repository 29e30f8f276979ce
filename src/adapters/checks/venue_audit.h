// Gives a session's saved orders to an empty venue, and compares its reports and their delivery times with the saved
// ones. It runs no strategy and delivers no feed.
#pragma once

#include "adapters/checks/check_stream.h"

namespace lomond {

struct VenueAudit {
  SessionConfig config;  // The session's environment, and the settings of the venue that is tested against it.
  // If set, the audit resumes from its checkpoint and writes one every checkpoint_slices slices.
  CheckWriter* writer = nullptr;
  std::uint32_t checkpoint_slices = 1;
};

// `source` is positioned at the session's header, or after the records that the checkpoint covers. `slices` must have
// the book index. Throws Error for a damaged journal.
CheckResult run_venue_audit(const VenueAudit& audit, RecordSource& source, SliceSource& slices);

struct AuditedSession {
  VenueAudit audit;
  RecordSource* source = nullptr;
};

// As run_venue_audit for each of `sessions`, whose strategies start at the same time. The audits take turns, so that
// they need the same slices.
std::vector<CheckResult> run_venue_audits(std::span<const AuditedSession> sessions, SliceSource& slices);

}  // namespace lomond
