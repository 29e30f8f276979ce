// Measures this machine's part of the run's pace, and the share of its cores that paced work may have.
#pragma once

#include <map>

#include "cluster/controller/state/peer_messages.h"
#include "cluster/supervisor/control_messages.h"
#include "io/scheduler/bulk_pacer.h"

namespace lomond {

class PaceMeter {
 public:
  // `modes` is in the order of status.session_positions.
  void add_status(NodeIndex host, const std::vector<SessionMode>& modes, const NodeStatus& status, Timestamp now);
  // Omits the sessions that stand still, because one that is suspended or hung would put all others ahead.
  std::optional<double> find_slowest_position(Timestamp now);
  // busy_time is the total of all cores. Call it a few times a second.
  void update_table(PacingTable& table, MachinePace pace, double core_count, Duration busy_time, Timestamp now);

 private:
  struct Position {
    double value = 0;
    Timestamp change_time = 0;
  };

  std::map<std::pair<NodeIndex, std::size_t>, Position> positions_;  // By host and session.
  Duration busy_time_ = 0;
  Duration paced_cpu_time_ = 0;
  Timestamp update_time_ = 0;
};

}  // namespace lomond
