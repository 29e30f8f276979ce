// Pairs the order messages and fills of two sessions, without their times.
#pragma once

#include "parity/difference/trading_difference.h"

namespace lomond {

// Sets first_order and, if are_both_whole, first_fill. Fills are listed by order, so the
// interleaving of different orders' fills is no difference. Returns whether a matched order was refused for overload,
// which overwrites its display option. Throws Error for a damaged stream.
bool match_orders(const SessionPair& sessions, bool are_both_whole, TradingDifference& trading);

}  // namespace lomond
