// Lengthens the silence timeouts while the agents of many machines wait for their cores. Such machines answer late, and
// replacing them would only add to the load. See journal/decisions/overload-timeouts.md.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

class OverloadPolicy {
 public:
  void update_overload_factor(ConfigurationDraft& draft);

 private:
  ConditionTimer<int> excessive_factors_;
};

}  // namespace lomond
