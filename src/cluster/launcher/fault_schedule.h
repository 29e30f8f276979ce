// Turns the spec's fault events, listed and random, into commands for particular nodes.
#pragma once

#include "cluster/supervisor/control_messages.h"

namespace lomond {

class FaultSchedule {
 public:
  // Throws InputError if an event names no node, or a node to which its action does not apply.
  FaultSchedule(const FaultConfig& config, const std::vector<NodeSpec>& topology);

  // Returns each fault once, when it is due. `progress` and tape_time are those of the live path.
  std::vector<InjectFault> take_due_faults(double progress, Timestamp tape_time, Timestamp now);
  bool has_pending_faults() const { return !pending_.empty(); }

 private:
  struct PendingFault {
    FaultEvent event;
    NodeIndex node_index = 0;
    Timestamp due_time = kNever;
  };

  std::vector<PendingFault> pending_;
};

std::string_view describe_fault(FaultAction action);

}  // namespace lomond
