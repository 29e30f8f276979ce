#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace lomond {

// Returns LOMOND_SEED_COUNT consecutive seeds from LOMOND_FIRST_SEED. LOMOND_MAX_SEED_COUNT limits default_count.
inline std::vector<std::uint64_t> get_test_seeds(std::uint64_t default_count, std::uint64_t default_first_seed = 1) {
  const auto read_variable = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
    const char* text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  default_count = std::min(default_count, read_variable("LOMOND_MAX_SEED_COUNT", default_count));
  std::vector<std::uint64_t> seeds(read_variable("LOMOND_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_variable("LOMOND_FIRST_SEED", default_first_seed));
  return seeds;
}

}  // namespace lomond
