// The fixed intervals of connections, templates and the scheduler.
#pragma once

#include "lomond/types.h"

namespace lomond {

// The peer may share a core with a thousand processes that are starting.
constexpr Duration kChannelHandshakeTimeout = 60 * kSecond;
// It is part of the stall after a node's restart.
constexpr Duration kMaxReconnectBackoff = 200 * kMillisecond;
// No event announces a free descriptor, or the end of an injected fault.
constexpr Duration kSocketRetryDelay = 10 * kMillisecond;
constexpr Duration kInjectedFaultPollInterval = 10 * kMillisecond;
// After its burst, an address can guess one password per interval.
constexpr Duration kLoginRefillInterval = kSecond;

// For one other process that replaces the same file, which takes one flush.
constexpr Duration kFileLockTimeout = 10 * kSecond;
constexpr Duration kFileLockRetryDelay = 10 * kMillisecond;

// The memory of a child is read again after this much of its CPU time, in which it grows by a few MiB at most.
constexpr Duration kMemoryReadCpuInterval = 4 * kMillisecond;

// One request takes about 20 ms of CPU time, but the template may share a core with a thousand processes.
constexpr Duration kTemplateTimeout = 60 * kSecond;
// The request blocks its host, so a running template is first given less. If it was only slow, that costs one start.
constexpr Duration kFirstTemplateTimeout = 5 * kSecond;

// A thread on a reserved core polls for this long after its last work, which exceeds the gaps within a round.
constexpr Duration kBusyPollDuration = kMillisecond;
// Long enough for the kernel's 10 ms idle counts, and short against a burst.
constexpr Duration kSchedulingInterval = 200 * kMillisecond;
// A session whose turns are longer than a commit is limited by CPU time, and the kernel shares that well.
constexpr Duration kMaxMeanTurnDuration = 500 * kMicrosecond;

}  // namespace lomond
