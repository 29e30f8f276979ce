// With predictors, a machine falls behind because its core is saturated, or because one of its sessions still waits for
// each commit. That one is often nondeterministic and cannot move, so the machine's other work leaves instead.
// See journal/decisions/predicted-nights.md.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

class OffloadPolicy {
 public:
  void offload_machines(ConfigurationDraft& draft);

 private:
  struct MachineState {
    double idle_share = 0;      // A moving average.
    Timestamp settle_time = 0;  // Until then, its measurements do not show its last change.
  };

  std::vector<MachineIndex> list_lagging_machines(const ConfigurationDraft& draft, double median_position);
  // Returns up to `count` machines that keep up with the median: the least busy, and then those furthest ahead.
  std::vector<MachineIndex> take_targets(const ConfigurationDraft& draft, NodeIndex host, double median_position,
                                         std::size_t count);
  // Returns whether it has moved anything.
  bool offload_machine(ConfigurationDraft& draft, MachineIndex machine, double median_position);

  Timestamp next_time_ = 0;
  std::vector<MachineState> machines_;
  ConditionTimer<MachineIndex> lagging_machines_{2 * kLoadPeriod};
};

}  // namespace lomond
