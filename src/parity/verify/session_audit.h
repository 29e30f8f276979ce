// Reads all events of one session and checks what was delivered, and when.
#pragma once

#include "parity/source/session_event.h"
#include "parity/source/session_scan.h"

namespace lomond {

// Element i counts the delays from 2^(i-1) to 2^i - 1 ns; element 0 counts those of 0.
using DelayHistogram = std::array<std::uint64_t, 64>;

struct RecordedDelays {
  DelayHistogram order{};
  DelayHistogram report{};
  DelayHistogram feed{};
};

struct SessionAudit {
  struct Violation {
    std::string description;
    SessionEvent event;
  };

  // The first event whose time violates causality or FIFO order or, in virtual time, is not its environment's.
  std::optional<Violation> violation;
  RecordedDelays delays;  // Up to the violation.
};

// Requires a header. Throws like EventReader.
SessionAudit audit_session(const SessionScan& session, std::unique_ptr<SliceSource> slices = nullptr);

}  // namespace lomond
