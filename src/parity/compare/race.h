// Names the race that made two sessions with different environments trade differently.
#pragma once

#include "parity/compare/trading_difference.h"

namespace lomond {

// Returns one sentence on the race behind the first differing fill or, without one, behind the first differing order.
// Throws Error for a damaged stream.
std::optional<std::string> find_race(const SessionPair& sessions, const TradingDifference& difference);

}  // namespace lomond
