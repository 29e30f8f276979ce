// Excludes machines that are silent or slow, and admits excluded ones again.
#pragma once

#include "cluster/controller/configuration_draft.h"

namespace lomond {

class MachinePolicy {
 public:
  void update_membership(ConfigurationDraft& draft);
  // A machine that the run itself saturates is not slow. One is if it gives the run far less computation, or has a far
  // longer round trip, than the median machine.
  void exclude_slow_machines(ConfigurationDraft& draft);

 private:
  void admit_when_due(ConfigurationDraft& draft, MachineIndex machine);

  ConditionTimer<MachineIndex> excluded_machines_;
  ConditionTimer<MachineIndex> slow_machines_{kLoadPeriod +
                                              kControlHeartbeatInterval};  // One period may be an outlier.
};

}  // namespace lomond
