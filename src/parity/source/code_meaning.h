// The one-letter codes of ITCH and OUCH as words.
#pragma once

#include "parity/source/session_event.h"

namespace lomond {

// Returns a phrase such as "added liquidity", or an empty string if the event has no known code.
std::string_view describe_code(const SessionEvent& event);

}  // namespace lomond
