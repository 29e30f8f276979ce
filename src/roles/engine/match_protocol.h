// Frames between gateways and engines. Each starts with a MatchHeader, and each request gets one reply with its id.
// Matching is a pure function, so a gateway can repeat a request, at any engine.
#pragma once

#include "feed/storage/manifest.h"

namespace lomond {

using EngineIndex = std::uint32_t;
using MatchRequestId = std::uint64_t;

enum class MatchFrameType : std::uint8_t {
  // From a gateway.
  kRequest,          // A MatchRequest.
  kFailoverRequest,  // Likewise, but an engine that lacks the partition must load it.
  kProbe,            // A vector of PartitionDemand. It is answered at once.
  // From an engine.
  kResult,   // A MatchResult.
  kError,    // The reason why the request is invalid, as a string.
  kNotHeld,  // No body. The engine has dropped its copy of the partition.
  kStatus,   // Answers a probe with a vector of the PartitionIds of which the engine has current copies.
};

struct MatchHeader {
  MatchFrameType type = MatchFrameType::kRequest;
  bool is_bulk = false;  // The request is part of a burst, which other requests may overtake.
  MatchRequestId request_id = 0;
};

// The CPU time that a copy of the partition at this engine was worth to the gateway since its previous probe.
struct PartitionDemand {
  PartitionId partition = 0;
  Duration benefit = 0;
};

}  // namespace lomond
