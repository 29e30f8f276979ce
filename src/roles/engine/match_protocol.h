// Frames between gateways and engines. Each starts with a MatchHeader, and each request gets one reply with its id.
// Matching is a pure function, so a gateway can repeat a request.
#pragma once

#include "feed/storage/manifest.h"

namespace lomond {

using EngineIndex = std::uint32_t;
using MatchRequestId = std::uint64_t;

enum class MatchFrameType : std::uint8_t {
  kRequest,  // A MatchRequest for one of the engine's partitions.
  kProbe,    // No body. The engine returns it at once.
  kResult,   // A MatchResult.
  kError,    // The reason why the request is invalid, as a string.
  kNotHeld,  // No body. The slice is outside the engine's window, and the request has can_copy.
};

struct MatchHeader {
  MatchFrameType type = MatchFrameType::kRequest;
  bool is_bulk = false;  // The request is part of a burst, which other requests may overtake.
  MatchRequestId request_id = 0;
  bool can_copy = false;  // The gateway's engine copy can build the slice, which costs less than a reload.
};

}  // namespace lomond
