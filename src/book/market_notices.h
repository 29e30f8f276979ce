// The normalization of imbalance, Reg SHO, auction collar and circuit breaker messages.
#pragma once

#include "protocol/itch.h"

namespace lomond {

// Returns whether a late joiner needs the last message of this type.
constexpr bool is_lasting_notice(char type) {
  return type == itch::kShortSaleRestriction || type == itch::kCircuitBreakerLevels || type == itch::kCircuitBreaker;
}

// Sets the fields that MarketEvent's accessors read. Any other message becomes a kOther.
void describe_notice(itch::MessageView message, MarketEvent& event);

}  // namespace lomond
