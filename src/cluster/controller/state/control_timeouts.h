// The controller's timing and thresholds. No result depends on these values, only the time that a fault costs.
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

// A session's load is the mean of about this long.
inline constexpr Duration kSessionLoadPeriod = 5 * kSecond;
inline constexpr Duration kBalanceInterval = kSecond;
// After SIGTERM, a machine hands over for at most this long. Clouds announce a preemption at least 30 s ahead.
inline constexpr Duration kMaxLeavingDuration = 25 * kSecond;

struct ControlTimeouts {
  Duration failure = 10 * kSecond;  // The spec's failure_timeout.
  int overload_factor = 1;          // See OverloadPolicy.

  // A machine that is silent for this long loses its nodes, except replicas whose disks their groups need.
  constexpr Duration get_silence_timeout() const { return std::max(overload_factor * 3 * kSecond, failure / 10 * 3); }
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
};

// The thresholds of the policies, and the timing of launchers and agents. The simulation draws other values, so that no
// promise depends on these.
struct ControlSettings {
  // Twice this must stay below the suspicion timeout.
  Duration heartbeat_interval = kControlHeartbeatInterval;
  // At most kMaxClockStep.
  Duration tick_interval = kControlTickInterval;

  // If events wait longer for the agents of many machines, the silence timeout doubles with each doubling of the delay.
  // The longest silence of an overloaded machine was about 100 times the delay that a tenth of the machines reached.
  Duration max_normal_event_delay = 10 * kMillisecond;
  // "Many" is this count, and one in that many.
  std::size_t min_overloaded_machine_count = 8;
  std::size_t machines_per_overloaded_machine = 10;
  // A run that saturates a part of a cluster raises the minimum, because a false exclusion costs it more than the wait.
  int min_overload_factor = 1;
  int max_overload_factor = 8;
  // The factor is halved after it has been too high for this long.
  Duration overload_decay_interval = 20 * kSecond;

  // A machine must be slow for this long. It exceeds a burst of the feed and the start of a host's workers.
  Duration min_slow_duration = 5 * kSecond;
  // Between healthy virtual machines, which differ by a factor of two, and a machine that is five times slower.
  double min_slowdown = 3;
  // Below this median, the machines share their cores or all have other work, and a move gains nothing.
  double min_median_available_share = 0.6;
  // The round trip of a busier machine includes its own queues.
  double min_idle_share_for_round_trip = 0.5;
  // A smaller difference is within the cost of waking an idle core.
  Duration min_round_trip_excess = 3 * kMillisecond;
  // One machine can be excluded as slow, and one more for this many.
  std::size_t machines_per_slow_machine = 16;
  // Of the slowest session's position. A replay that is further behind leaves a slow machine.
  double min_replay_progress = 0.7;
  // A machine is relieved only if its remaining time is this near to the longest.
  double min_critical_share = 0.85;
  // A session that waits longer for the feed is not what the run waits for.
  double min_active_share = 0.7;
  // Unless its machine's cores are this busy, because the feed then waits for them.
  double min_busy_share = 0.85;
  // Of the time that the machine needs for the whole tape. It covers the errors of the prediction.
  double min_gain = 0.05;
  // Likewise, for the move of a session that only delays the slowest one, which does not pause for it.
  double min_eviction_gain = 0.005;
  // Likewise: how much sooner the target of such a move must finish, unless the move gains min_gain.
  double eviction_margin = 0.12;
  // Of the source's time. A slower follower would need longer than the day so far to catch up.
  double max_follower_share = 0.55;
  // A busier machine gets no session from the balancer. Runs that share a saturated cluster raise it, because there a
  // move's follower and books cost more than it gains; see journal/decisions/sweeps.md.
  double min_target_idle_share = 0;
  // One move can balance the load at a time, and one more for this many machines.
  std::size_t machines_per_move = 4;
  // A session stays this long after the start of a move, so that its load is measured on its new machine.
  Duration move_interval = 2 * kSessionLoadPeriod;
  // Of the run so far: the period over which loads are averaged. It also lengthens move_interval.
  double history_share = 0.3;
  // A wider outage is more likely to end than to be worth the restarts, so it must last for the failure timeout.
  std::size_t max_immediate_exclusion_count = 2;
  // Each new host builds its own books, so a wider spread costs more than it gains.
  std::size_t max_hosts_per_split = 8;
  // Of the mean load. A machine with less takes all nodes of a leaving one, so that its hosts are not split.
  double max_replacement_load = 0.5;
  // A leaving machine starts no successors that would need this many times the time that it has.
  double min_follower_overrun = 2;
  // A machine with less available memory sheds hosts. A target must keep twice as much, so that the host stays there.
  double memory_reserve_share = 0.1;
  // The reports of both machines show the effect of one such move before the next one.
  Duration shedding_interval = 4 * kLoadPeriod;

  // The square root of 1,000 machines, so that a relay has as many connections as its client.
  std::size_t machines_per_relay = 32;
  // A relay merges the replies of this long into one packet. Each report to the controller is that much later.
  Duration relay_batch_delay = 10 * kMillisecond;
  // A heartbeat that is repeated directly after this time still precedes the next one.
  Duration relay_timeout = 300 * kMillisecond;
  // Between attempts to replace direct connections by relayed ones.
  Duration relay_return_interval = 5 * kSecond;

  // Collects the changes of nodes that start together.
  Duration health_report_delay = 5 * kMillisecond;
  // A check can take milliseconds. This does not divide the heartbeat interval, so that it delays few round trips.
  Duration dependency_check_interval = 310 * kMillisecond;
  // The launcher receives 500 periodic messages a second, whatever the number of machines.
  Duration progress_interval_per_machine = 2 * kMillisecond;
  // It bounds the delay of a verdict's start and of an injected fault.
  Duration launcher_poll_interval = 10 * kMillisecond;
  // Each update rewrites status.bin and the progress line.
  Duration min_status_interval = 100 * kMillisecond;
  Duration cluster_file_poll_interval = 250 * kMillisecond;
  // A program that writes the cluster file in several parts finishes within this time.
  Duration cluster_file_settle_time = kSecond;
};

}  // namespace lomond
