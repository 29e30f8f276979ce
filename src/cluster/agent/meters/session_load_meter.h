// Measures what one slice has recently cost each `live` and `sim` session of this machine.
#pragma once

#include <map>

#include "cluster/supervisor/control_messages.h"

namespace lomond {

class SessionLoadMeter {
 public:
  explicit SessionLoadMeter(const RunSpec& spec) : spec_(spec) {}

  void add_status(const NodeSpec& host, const NodeStatus& status, Timestamp now);
  // Sets session_loads, quorum_latency and flush_latency.
  void complete_health(MachineHealth& health, Timestamp now);

 private:
  // Sums whose terms lose weight with their age.
  struct SessionSums {
    SessionLoad load;
    double slice_count = 0;
    double quorum_time = 0;
    double position = 0;
    double host_book_time = 0;  // The total at update_time.
    Timestamp start_time = 0;
    Timestamp update_time = 0;

    void scale_sums(double factor);
  };

  void add_flushes(const HopLatencies& latencies, Timestamp now);

  const RunSpec& spec_;
  HopLatencies unused_latencies_;  // Since flush_time_.
  double flush_latency_ = 0;
  Timestamp flush_time_ = 0;
  std::map<SessionAssignment, SessionSums> sessions_;
};

}  // namespace lomond
