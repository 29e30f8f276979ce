// Names the race that made two sessions with different environments trade differently.
#pragma once

#include "parity/difference/trading_difference.h"

namespace lomond {

// Sets the `race` of `difference` and of its two pairs. Throws Error for a damaged stream.
void describe_races(const SessionPair& sessions, TradingDifference& difference);

// A report that was on its way to the strategy while the strategy sent an order message.
struct CrossedReport {
  SessionEvent report;
  std::string description;
};

// Returns the race in the second before `event`, in `symbol` unless that is blank: the last fill that crossed the
// cancel or replace of its order, or else the last report that crossed any order message. Both messages were sent
// before `event`, but the report may have been in flight. Throws Error for a damaged stream.
std::optional<CrossedReport> find_preceding_race(const SessionScan& session, Symbol symbol, const SessionEvent& event,
                                                 bool includes_older_fills);

}  // namespace lomond
