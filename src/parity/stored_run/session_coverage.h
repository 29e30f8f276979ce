// What a session's stream records besides its orders and reports. Readers depend on these properties, and never on
// whether a strategy or an outside client traded.
#pragma once

#include "runtime/stream/session_entries.h"

namespace lomond {

struct SessionCoverage {
  // The run has the trader's code and all of its inputs, so it can be replayed, and equal inputs imply equal outputs.
  bool is_replayable = true;
  bool has_profit = true;
  // Nothing was sent to the trader before it was saved, so the stream has all trading even if it is not sealed.
  bool is_whole_without_seal = false;
  // ClientToken entries give each order a text token.
  bool has_text_tokens = false;
};

// Why the stream of a session with is_whole_without_seal fails RecordSource::is_end_proven.
inline constexpr std::string_view kUnprovenEndReason =
    "its venue is running, a replica is missing or damaged, or only one replica has its last record";

SessionCoverage get_session_coverage(const SessionHeader& header);

}  // namespace lomond
