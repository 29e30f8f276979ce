// Who may log in to a run's SoupBinTCP ports.
#pragma once

#include "adapters/promise_protocol.h"
#include "cluster/control_messages.h"

namespace lomond {

inline bool can_fetch_snapshots(const NodeLaunch& launch, const std::string& username, const std::string& password) {
  return authenticate_strategy(launch.key, {username, password}).has_value();
}

}  // namespace lomond
