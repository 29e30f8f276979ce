// The fixed intervals of the coordinator and the sequencer, and those that all nodes share.
#pragma once

#include "lomond/types.h"

namespace lomond {

// Far below the default failure_timeout, and rare enough for a thousand nodes on one machine.
constexpr Duration kNodeHeartbeatInterval = 500 * kMillisecond;
// Changes of sessions that start or end together share a report.
constexpr Duration kChangeReportDelay = 10 * kMillisecond;

// Lets every node learn the clock before it runs.
constexpr Duration kClockStartDelay = 100 * kMillisecond;
// Real time. At rates that make ticks busy, shorter ones increase the feed delay; see journal/decisions/wall-clock.md.
constexpr Duration kBusyTickDuration = 4 * kMillisecond;
// Windows and reports that no other node waits for are coalesced for this long, so that the coordinator's packets per
// slice do not grow with the number of hosts.
constexpr Duration kWindowCoalescingDelay = 250 * kMillisecond;

// The pace of a sequencer that is far ahead of the window: 100,000 messages, and at most five slices, a second.
constexpr Duration kMinSlowSliceInterval = 200 * kMillisecond;
constexpr Duration kSlowTimePerMessage = 10 * kMicrosecond;

}  // namespace lomond
