// Frames between gateways and engines. A request is a MatchAddress and a MatchRequest. The reply is the same address,
// whether the engine still holds the slice, and if so a MatchResult. Matching is a pure function, so a gateway can
// always resend a request.
#pragma once

#include "venue/matcher.h"

namespace lomond {

struct MatchAddress {
  std::uint64_t exchange_id = 0;
  std::uint32_t request_index = 0;
};

}  // namespace lomond
