// The fixed intervals of publishers, receivers and snapshot servers.
#pragma once

#include "lomond/types.h"

namespace lomond {

// The least delay between two calls of FeedPublisher::send_packets, which lets the caller poll its sockets.
constexpr Duration kMinSendDelay = 1;
// An outside receiver detects the loss of the last packets only by a heartbeat.
constexpr Duration kFeedHeartbeatPeriod = kSecond;
// A source's re-requests are counted for this long, so that one above its limit is soon served again.
constexpr Duration kRerequestLimitPeriod = 10 * kMillisecond;
// After an engine answered that it has not published a range yet.
constexpr Duration kReplayRetryDelay = 50 * kMillisecond;
// No progress report follows heartbeats, which would otherwise fill the multicast socket's buffer.
constexpr Duration kMaxFeedReadInterval = 500 * kMillisecond;

// A parent's time to answer before the journal is read: while a consumer waits for the slice, and otherwise.
constexpr Duration kParentDemandTimeout = 500 * kMillisecond;
constexpr Duration kParentPrefetchTimeout = 3 * kSecond;

// SoupBinTCP requires a packet each second.
constexpr Duration kGlimpseHeartbeatPeriod = kSecond;
// A silent client would otherwise keep one of the limited sessions.
constexpr Duration kGlimpseIdleTimeout = 30 * kSecond;
// No event announces that a snapshot's books or details are ready.
constexpr Duration kSnapshotRetryDelay = 10 * kMillisecond;
// Re-requests may no longer reach back to an older snapshot.
constexpr Duration kMaxSnapshotAge = kSecond;
// Short against the restart of an engine.
constexpr Duration kGlimpseReconnectDelay = 50 * kMillisecond;

}  // namespace lomond
