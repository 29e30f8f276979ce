// Finds what only one of two sessions knew when their orders first differed.
#pragma once

#include "parity/difference/trading_difference.h"

namespace lomond {

struct OneSidedReport {
  std::size_t side = 0;  // The session that had received it.
  SessionEvent report;
  std::optional<SessionEvent> other_report;  // If the other session received an equal report later.
};

// `orders` is the first differing pair. Prefers a report that the other session received later, then one in the
// symbol of the earlier order, then the latest. Throws Error for a damaged stream.
std::optional<OneSidedReport> find_one_sided_report(const SessionPair& sessions, const UnequalPair& orders);

}  // namespace lomond
