#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace lomond {

// A session of this strategy is not restarted before the next launch, and its stream stays open.
struct Suspension {
  std::uint32_t strategy_index = 0;
  std::string reason;

  bool operator==(const Suspension&) const = default;
};

// Keeps the first suspension of each strategy.
inline void merge_suspensions(std::vector<Suspension>& target, const std::vector<Suspension>& source) {
  for (const Suspension& suspension : source) {
    if (std::ranges::count(target, suspension.strategy_index, &Suspension::strategy_index) == 0)
      target.push_back(suspension);
  }
}

}  // namespace lomond
