// Replays one recorded session through a strategy in this process.
#pragma once

#include "parity/source/session_scan.h"

namespace lomond {

struct ReplayOptions {
  Path build_path;  // A shared library or Python file; empty for the archived build.
  // Stops before this event. Under a debugger, raises SIGTRAP there instead and then continues.
  std::optional<std::uint64_t> stop_index;
  bool uses_pdb = false;     // At stop_index, a Python strategy's next callback starts in pdb.
  std::string process_path;  // The path whose heap fill and system time the strategy gets; empty for the default.
};

struct ReplayResult {
  enum class Status : std::uint8_t { kMatched, kDiffered, kIncomplete };

  Status status = Status::kMatched;
  std::string message;
};

// Throws InputError if the strategy cannot be loaded or the session has no event stop_index.
ReplayResult replay_session(const SessionScan& session, const ReplayOptions& options);

}  // namespace lomond
