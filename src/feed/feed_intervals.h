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

// A publisher tells another this often that its request is waiting.
constexpr Duration kParentNoticePeriod = 200 * kMillisecond;
// The journal is read after a parent's silence of this length, if a consumer waits for the slice.
constexpr Duration kParentDemandTimeout = 500 * kMillisecond;
// A parent's time to answer, with or without notices.
constexpr Duration kParentPrefetchTimeout = 3 * kSecond;
// Manifests are far ahead of the slowest hosts, and the machines of a cluster start seconds apart.
constexpr Duration kManifestParentSilenceTimeout = 2 * kSecond;
// It exceeds the time between two slices of the slowest sequencer.
constexpr Duration kManifestParentProgressTimeout = 10 * kSecond;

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
