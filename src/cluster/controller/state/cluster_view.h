// What the controller has heard from the machines. A new controller starts with only tape_time.
#pragma once

#include <deque>
#include <map>

#include "cluster/controller/state/machine_health.h"

namespace lomond {

struct MachineView {
  static constexpr std::size_t kRoundTripCount = 8;

  MachineIncarnation incarnation = 0;  // 0 until its first report.
  AssignmentNumber version = 0;        // Of the configuration to which `health` refers.
  MachineHealth health;
  Timestamp report_time = 0;
  // After an outage, TCP waits about as long again before it retransmits. Until then, its links only seem broken.
  Timestamp link_recovery_time = 0;
  std::deque<Duration> round_trips;  // The latest kRoundTripCount.
  bool must_pace_books = false;      // See PacePolicy.
};

struct ClusterView {
  Timestamp now = 0;
  std::vector<MachineView> machines;
  Timestamp tape_time = 0;      // The latest that a machine or an earlier controller has reported.
  double slowest_position = 0;  // Of the machines that answer, or 0 if none has one.
  double ahead_position = 0;    // See PacePolicy.
  Duration max_report_age = 2 * kControlHeartbeatInterval;  // Of a machine that counts as responsive.

  Duration get_silence(MachineIndex machine) const { return now - machines[machine].report_time; }
  bool is_responsive(MachineIndex machine) const {
    return machines[machine].incarnation != 0 && get_silence(machine) < max_report_age;
  }
};

// Measures for how long conditions have held.
template <typename Key>
class ConditionTimer {
 public:
  // A condition ends when it has not been observed for max_gap.
  explicit ConditionTimer(Duration max_gap = kControlHeartbeatInterval) : max_gap_(max_gap) {}

  // Returns the time since the condition began.
  Duration observe_condition(const Key& key, Timestamp now) {
    Period& period = periods_.try_emplace(key, Period{now, now}).first->second;
    if (now - std::exchange(period.end_time, now) > max_gap_) period.start_time = now;
    return now - period.start_time;
  }

 private:
  struct Period {
    Timestamp start_time;
    Timestamp end_time;
  };

  Duration max_gap_;
  std::map<Key, Period> periods_;
};

}  // namespace lomond
