#pragma once

#include <cstddef>

namespace lomond {

// Of one run, after the expansion of lists.
inline constexpr std::size_t kMaxStrategyCount = 10'000;

}  // namespace lomond
