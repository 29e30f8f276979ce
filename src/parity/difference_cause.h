// Attributes a difference to the strategy, the venue or an adapter.
#pragma once

#include "parity/first_difference.h"
#include "parity/verdict.h"

namespace lomond {

// A real divergence.
struct Finding {
  Verdict verdict = Verdict::kStrategy;
  std::string explanation;
  Difference difference;
};

// Returns the first divergence that the two streams prove by themselves. Unless is_same_environment, a difference that
// delays or a clock offset could explain proves nothing.
std::optional<Finding> find_real_divergence(const SessionPair& sessions, const Alignment& alignment,
                                            bool is_same_environment);

// Replaces `earliest` if `candidate` has a lower event index.
void keep_earliest(std::optional<Finding>& earliest, std::optional<Finding> candidate);

}  // namespace lomond
