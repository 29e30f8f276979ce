// Names the race that made two sessions with different environments trade differently.
#pragma once

#include "parity/trading_difference.h"

namespace lomond {

// Returns one sentence.
// Looks behind the first differing fill, and then behind the first differing order. Throws Error for a
// damaged stream.
std::optional<std::string> find_race(const SessionPair& sessions, const TradingDifference& difference);

}  // namespace lomond
