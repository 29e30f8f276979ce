// The controller's timing. No result depends on these values, only the time that a fault costs.
#pragma once

#include <algorithm>

#include "lomond/types.h"

namespace lomond {

// Each heartbeat costs three packets on the controller's machine.
inline constexpr Duration kControlHeartbeatInterval = 500 * kMillisecond;
// Between two evaluations of the timeouts.
inline constexpr Duration kControlTickInterval = 100 * kMillisecond;
// Of one measurement of a machine's load. It is several times the delay with which nodes report their CPU time.
inline constexpr Duration kLoadPeriod = 3 * kSecond / 2;
// A machine must be slow for this long. It exceeds a burst of the feed and the start of a host's workers.
inline constexpr Duration kMinSlowDuration = 5 * kSecond;

// A session's load is the mean of about this long.
inline constexpr Duration kSessionLoadPeriod = 5 * kSecond;
inline constexpr Duration kBalanceInterval = kSecond;
// After SIGTERM, a machine hands over for at most this long. Clouds announce a preemption at least 30 s ahead.
inline constexpr Duration kMaxLeavingDuration = 25 * kSecond;

struct ControlTimeouts {
  Duration failure = 10 * kSecond;  // The spec's failure_timeout.

  // A machine that is silent for this long loses its nodes, except replicas whose disks their groups need.
  constexpr Duration get_silence_timeout() const { return std::max(3 * kSecond, failure / 10 * 3); }
  // The same if other machines wait for it too. A controller that is silent for this long is replaced.
  constexpr Duration get_suspicion_timeout() const { return get_silence_timeout() / 2; }
  // A group then stops waiting for those disks too, and is rebuilt without them or ends the run.
  constexpr Duration get_loss_timeout() const { return std::max(2 * failure, get_silence_timeout()); }
  // The longest wait for machines that start, for nodes that stop, and for a controller. Also the shortest exclusion.
  constexpr Duration get_long_timeout() const { return 3 * get_loss_timeout(); }
  // After the loss timeout, a run waits this long for a machine or disk that it cannot replace.
  constexpr Duration get_return_timeout() const { return get_long_timeout() - get_loss_timeout(); }
  // A successor replays the day so far. One that needs longer than this is hardly faster than its source.
  constexpr Duration get_follower_timeout() const { return 3 * get_long_timeout(); }
  // The longest stall that one phase of a handover may cause.
  constexpr Duration get_pause_timeout() const { return get_silence_timeout(); }
  // A session stays this long after the start of a move, so that its load is measured on its new machine.
  constexpr Duration get_move_interval() const { return get_loss_timeout(); }
};

}  // namespace lomond
