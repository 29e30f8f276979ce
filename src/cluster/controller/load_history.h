// Averages the machines' reports over a period that grows with the run. A move takes longer the later it starts, so it
// must rest on conditions that have lasted longer.
#pragma once

#include <map>

#include "cluster/controller/state/cluster_view.h"

namespace lomond {

class LoadHistory {
 public:
  // Call it at regular intervals. Earlier reports then keep the share `decay` of their weight.
  void add_reports(const ClusterView& view, double decay);
  // `latest` is the session's load in the last report of its machine.
  SessionLoad get_session_load(const SessionLoad& latest) const;
  // By machine. One with few measurements is near the median. All are 0 without any.
  std::vector<double> list_quorum_latencies() const;

 private:
  struct WeightedSum {
    double sum = 0;
    double weight = 0;

    void add_value(double value, double decay) { *this = {decay * sum + value, decay * weight + 1}; }
    double get_mean() const { return sum / weight; }
  };

  // Per slice.
  struct SessionSums {
    MachineIndex machine = kNoMachine;
    std::array<WeightedSum, kSessionLoadMembers.size()> members;  // On `machine`.
    WeightedSum step_count;                                       // On all machines.
  };

  std::map<SessionAssignment, SessionSums> sessions_;
  std::vector<WeightedSum> latencies_;  // By machine.
};

}  // namespace lomond
