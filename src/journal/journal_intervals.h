// The fixed intervals of replicas and their clients. Rounds follow the measured commit latency instead.
#pragma once

#include "lomond/types.h"

namespace lomond::journal {

// A replica collects its replies to followers and its reports of new writers for this long, which no commit waits for.
constexpr Duration kReplicaTickPeriod = 25 * kMillisecond;

// The greatest age of the standby's batch. A larger batch would delay the next round, here and on a shared disk.
constexpr Duration kMaxBatchDelay = 50 * kMillisecond;
// No event announces that the backlog of a connection has shrunk.
constexpr Duration kCongestionRetryDelay = 5 * kMillisecond;
// Bounds the wake-ups while two replicas are equally late.
constexpr Duration kMinSwitchCheckDelay = 500 * kMicrosecond;
// A caller that never has to wait still handles replies and reconnects this often.
constexpr Duration kConnectionPollPeriod = kMillisecond;
// After a long stall, a replica is thus used again within a few dozen samples.
constexpr Duration kMaxLatencySample = 250 * kMillisecond;
// A replica with this latency gets practically no reads.
constexpr Duration kMaxReadLatency = 10 * kSecond;

// A reader then asks the other replicas for the record. It exceeds kReplicaTickPeriod, which a reply may wait for.
constexpr Duration kProbeDelay = 40 * kMillisecond;
// Replies to the client's other readers postpone that probe by at most this.
constexpr Duration kMaxQueueingDelay = 500 * kMillisecond;
// After another replica has reported the record, the source's reply may still be on its way.
constexpr Duration kFailoverDelay = 10 * kMillisecond;
// Longer pauses make larger batches, and delay the last verdict.
constexpr Duration kMaxFollowerPause = kSecond;
// No replica announces a change of its state to a reader that looks for the end of a stream.
constexpr Duration kQueryPeriod = 20 * kMillisecond;
// A reader completes a takeover that has stood still for this long. A running writer needs two round trips.
constexpr Duration kReaderTakeoverDelay = 2 * kSecond;

// Without a commit for this long, a client sends its bulk records to all replicas itself, until the retry.
constexpr Duration kForwardingTimeout = kSecond;
constexpr Duration kForwardingRetryDelay = 10 * kSecond;

// A replica that leaves an append unanswered for this long makes the stream move to another local group.
constexpr Duration kMaxReplicaLateness = 250 * kMillisecond;
// A move is abandoned unless all replicas of the new group have answered within this time.
constexpr Duration kMoveTimeout = kSecond;
// The time between a writer's moves doubles within these bounds, which limits the length of the chain.
constexpr Duration kMinMoveInterval = 250 * kMillisecond;
constexpr Duration kMaxMoveInterval = 64 * kSecond;
// A writer then follows a link that one replica knows to be committed. A takeover would also renew the link's votes.
constexpr Duration kLinkedTakeoverTimeout = 100 * kMillisecond;

// A waiting writer checks this often that its relay is alive, and repeats the announcement of its request.
constexpr Duration kRelayCheckPeriod = 200 * kMillisecond;
// A writer with an early turn polls for its reply for this long, which is a few times the duration of a flush.
constexpr Duration kMaxEarlyTurnWait = 200 * kMicrosecond;
// Bounds the time between the start of a new relay and the next commit.
constexpr Duration kMaxRelayRetryDelay = 64 * kMillisecond;
// A relay collects a stream's commits for its followers for this long, or for twice as long if it is idle.
constexpr Duration kTailPublicationDelay = 50 * kMillisecond;
// After this long without a record in the tail, a follower asks the replicas whether another machine writes the stream.
constexpr Duration kMaxTailSilence = 5 * kSecond;

// Each look for new records scans the files of a whole group.
constexpr Duration kDirectoryFollowPeriod = 25 * kMillisecond;
// A server's start or failure causes no event in the reader's loop.
constexpr Duration kServerStatusPollPeriod = 5 * kMillisecond;
// Another replica is then asked as well. It is far above the time to read a block from a working disk.
constexpr Duration kReadHedgingDelay = 200 * kMillisecond;

}  // namespace lomond::journal
