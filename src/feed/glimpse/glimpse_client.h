// Fetches a GLIMPSE snapshot.
#pragma once

#include "feed/glimpse/glimpse_server.h"

namespace lomond {

struct GlimpseRequest {
  std::string username;  // At most 6 characters.
  std::string password;  // At most 10 characters.
  std::string run_tag;
  PartitionId partition = 0;
  std::optional<Timestamp> time;  // Absent for the engine's published position.
};

// Blocks until the engine has published request.time, and reconnects for as long as it is unreachable. Throws Error if
// the engine rejects the login or no longer holds that time.
GlimpseSnapshot fetch_glimpse_snapshot(const EndpointResolver& resolve_endpoint, const GlimpseRequest& request);

}  // namespace lomond
