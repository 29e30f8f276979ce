// What a configuration's incidents show.
#pragma once

#include <algorithm>

#include "cluster/controller/state/configuration.h"

namespace lomond {

inline bool has_moved_replica(const Configuration& configuration) {
  return std::ranges::any_of(configuration.incidents, [](const Annotation& incident) {
    return incident.text.ends_with("without its former disk");
  });
}

}  // namespace lomond
