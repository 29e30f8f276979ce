// The intervals and timeouts of order entry for outside clients, in real time.
#pragma once

#include "lomond/types.h"

namespace lomond {

// An idle session still advances, so that its checkpoint follows the clock and releases slices.
constexpr Duration kMaxIdleTime = 500 * kMillisecond;
// After an outage, a session catches up in steps of this much real time, so that engines hold few slices for it.
constexpr Duration kMaxStep = 2 * kSecond;
// The feed waits for a session that is further behind the clock.
constexpr Duration kMaxSessionLag = 5 * kSecond;
// After it has sent the end of the day, a session still rejects the orders that were in flight for this long.
constexpr Duration kSealDelay = 250 * kMillisecond;
// It does so for at most this long while its client's messages are unread or unanswered.
constexpr Duration kMaxSealDelay = 30 * kSecond;

// SoupBinTCP specifies this and the next two.
constexpr Duration kClientLoginTimeout = 30 * kSecond;
constexpr Duration kDefaultInputTimeout = 15 * kSecond;
constexpr Duration kHeartbeatInterval = kSecond;
// The resolution of those three.
constexpr Duration kLivenessCheckInterval = 100 * kMillisecond;
// A connection does not signal that its backlog has drained.
constexpr Duration kBlockedRetryDelay = 2 * kMillisecond;
// Lets the loop serve other sockets during a long retransmission.
constexpr Duration kYieldDelay = 10 * kMicrosecond;

// A gateway's demand follows the clock, so no event announces its changes.
constexpr Duration kPollInterval = 20 * kMillisecond;
// Limits the wake-ups that InputMonitor causes.
constexpr Duration kMinInputSampleInterval = kMillisecond;

// After kLingerTime, the venue waits for a client to acknowledge its messages, unless it acknowledges no byte for this
// long.
constexpr Duration kDeliveryTimeout = 30 * kSecond;

}  // namespace lomond
