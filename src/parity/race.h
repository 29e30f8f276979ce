// Names the race that made two sessions with different environments trade differently.
#pragma once

#include "parity/trading_difference.h"

namespace lomond {

struct Race {
  std::string description;  // One sentence.
  Timestamp time = 0;
};

// Looks behind the first differing fill, and then behind the first differing order. Throws Error for a damaged stream.
std::optional<Race> find_race(const SessionPair& sessions, const TradingDifference& difference);

}  // namespace lomond
