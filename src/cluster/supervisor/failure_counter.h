// Counts the consecutive failures of one node.
#pragma once

#include <algorithm>

#include "cluster/supervisor/control_intervals.h"

namespace lomond {

class FailureCounter {
 public:
  // A long uptime alone does not restart the count, because a node can fail after each slow recovery. It must come
  // with higher `progress` than at any earlier exit, or be twice as long as every earlier uptime in the count.
  void record_exit(Duration uptime, double progress, bool is_failure) {
    if (uptime > kStableUptime && (progress > max_progress_ || uptime > 2 * max_uptime_)) {
      failure_count_ = 0;
      max_uptime_ = 0;
    }
    max_progress_ = std::max(max_progress_, progress);
    if (!is_failure) return;
    max_uptime_ = std::max(max_uptime_, uptime);
    ++failure_count_;
  }

  int get_failure_count() const { return failure_count_; }

 private:
  int failure_count_ = 0;
  Duration max_uptime_ = 0;
  double max_progress_ = 0;
};

}  // namespace lomond
