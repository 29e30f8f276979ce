// Checks a run's journal against the promises.
#pragma once

#include "parity/stored_run/run_reader.h"

namespace lomond {

struct VerificationMessage {
  enum class Severity : std::uint8_t { kNote, kUnfinished, kViolation };

  Severity severity = Severity::kNote;
  std::string text;
};

struct Verification {
  std::vector<VerificationMessage> messages;  // In an order that does not depend on the threads.
  std::uint64_t feed_message_count = 0;
  std::uint64_t session_count = 0;
};

// Checks the feed's hashes and, for each session, its seal, its digests, its delivery times and promise P3.
Verification verify_run(const RunReader& run);

}  // namespace lomond
