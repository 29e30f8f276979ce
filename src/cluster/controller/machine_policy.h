// Excludes machines that are silent or slow, and admits excluded ones again, and relieves those whose memory is low.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

class MachinePolicy {
 public:
  void update_membership(ConfigurationDraft& draft);
  // A machine that the run itself saturates is not slow. One is if it gives the run far less computation, or has a far
  // longer round trip, than the median machine.
  void exclude_slow_machines(ConfigurationDraft& draft);
  // Moves the largest host that fits elsewhere off each machine whose memory is low.
  void shed_hosts(ConfigurationDraft& draft);

 private:
  bool shed_host(ConfigurationDraft& draft, HostMemory memory);
  void admit_when_due(ConfigurationDraft& draft, MachineIndex machine);

  std::map<MachineIndex, Timestamp> next_shedding_times_;  // Of sources and targets.
  ConditionTimer<MachineIndex> excluded_machines_;
  ConditionTimer<MachineIndex> slow_machines_{kLoadPeriod +
                                              kControlHeartbeatInterval};  // One period may be an outlier.
};

}  // namespace lomond
