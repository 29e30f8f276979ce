// The fixed intervals of launchers, agents and supervisors. control_timeouts.h has those that vary.
#pragma once

#include "cluster/controller/state/control_timeouts.h"

namespace lomond {

// Hashing a tape takes seconds or minutes, and overlaps the run.
constexpr Duration kTapeHashPollInterval = kSecond;

// A launch that ended without a launcher waits this long for the repeated command. It covers a long weekend.
constexpr Duration kUnattendedRetention = 7 * 24 * 3600 * kSecond;

// A longer time between two passes of the loop is a stall of this process, which must not look like a peer's silence.
constexpr Duration kMaxClockStep = 2 * kControlTickInterval;

// Without a terminal, each progress line stays in a log.
constexpr Duration kLoggedProgressInterval = 10 * kSecond;

// Intervals are random, so that samples fall evenly in the 100 ms period of a CPU quota.
constexpr Duration kMinLoadSampleInterval = 20 * kMillisecond;
constexpr Duration kLoadSampleIntervalRange = 100 * kMillisecond;
constexpr Duration kMaxOnTimeDelay = 5 * kMillisecond;

// Several heartbeats must fit in the time after which a machine counts as silent.
constexpr Duration kMaxMachineHeartbeatInterval = 500 * kMillisecond;

// Between the starts of two tasks, during which an agent answers its other requests.
constexpr Duration kTaskStartInterval = kMillisecond;
// A task that is stopped at two successive checks is not merely paused by a profiler or a throttle.
constexpr Duration kStoppedTaskCheckPeriod = 2 * kSecond;

// A host can send a status every 10 ms, which is too often to read hundreds of tables.
constexpr Duration kSessionCounterInterval = 250 * kMillisecond;
// More sessions also make a run longer, so a fixed interval would cost the square of their number.
constexpr Duration kMinCounterIntervalPerSession = 2 * kMillisecond;

// A failure within this uptime always counts as a consecutive one.
constexpr Duration kStableUptime = 60 * kSecond;
// A stopped process is certainly not just short of CPU time, and a restart costs about this long.
constexpr Duration kMaxPauseDuration = 1250 * kMillisecond;

// A fraction of kMaxPauseDuration, which is measured in these intervals.
constexpr Duration kSilenceCheckInterval = 250 * kMillisecond;

}  // namespace lomond
