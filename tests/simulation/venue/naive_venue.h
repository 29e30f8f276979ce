// The test oracle: docs/reference/matching.md applied literally, one message at a time, with one full book per session.
// It shares only the ITCH field accessors and the message structs with the product.
#pragma once

#include "base/bytes.h"
#include "protocol/order_messages.h"
#include "venue/limits.h"

namespace lomond {

// Returns all reports of the day. The timestamps of `tape` and the arrival times of `orders` are non-decreasing.
std::vector<Report> run_naive_venue(ByteSpan tape, const std::vector<TimedOrder>& orders, const VenueLimits& limits,
                                    Timestamp start_time, const SessionAccount& account);

}  // namespace lomond
