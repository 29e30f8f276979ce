// Seeded random and mutated input for parser tests.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "base/hash.h"
#include "tests/support/seeds.h"

namespace lomond {

// LOMOND_FIRST_SEED and LOMOND_SEED_COUNT override the range. Stops at the first failure.
inline void run_for_each_seed(std::uint64_t default_seed_count, const std::function<void(Random&)>& test) {
  for (const std::uint64_t seed : get_test_seeds(default_seed_count, 0)) {
    if (testing::Test::HasFailure()) return;
    SCOPED_TRACE("LOMOND_FIRST_SEED=" + std::to_string(seed) + " LOMOND_SEED_COUNT=1");
    Random random(seed);
    EXPECT_NO_THROW(test(random));
  }
}

inline Bytes draw_bytes(Random& random, std::size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.draw_bits());
  return bytes;
}

// Applies one mutation to non-empty `bytes`. The result has no spare capacity, so a sanitizer detects any overread.
inline Bytes mutate_bytes(Random& random, Bytes bytes) {
  const auto position = bytes.begin() + static_cast<std::ptrdiff_t>(random.draw_below(bytes.size()));
  switch (random.draw_below(6)) {
    case 0:
      bytes.erase(position, bytes.end());
      break;
    case 1:
      bytes.erase(position);
      break;
    case 2:
      bytes.insert(position, static_cast<std::uint8_t>(random.draw_bits()));
      break;
    case 3:
      return draw_bytes(random, random.draw_below(100));
    default:
      *position ^= 1 << random.draw_below(8);
  }
  return {bytes.begin(), bytes.end()};
}

}  // namespace lomond
