// Non-cryptographic hashes and counter-based random numbers. Their values are part of the stored formats.
#pragma once

#include "base/bytes.h"

namespace lomond {

// 64-bit XXH3.
std::uint64_t hash_bytes(ByteSpan bytes, std::uint64_t seed = 0);

// A bijection with full avalanche (the SplitMix64 finalizer).
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

// Returns number `counter` of the random sequence that `key` selects.
constexpr std::uint64_t draw_random(std::uint64_t key, std::uint64_t counter) {
  return mix_bits(key + (counter + 1) * 0x9E3779B97F4A7C15);
}

// Maps uniform `bits` to [0, bound).
constexpr std::uint64_t scale_random(std::uint64_t bits, std::uint64_t bound) {
  return static_cast<std::uint64_t>(static_cast<__uint128_t>(bits) * bound >> 64);
}

// A sequential generator whose output is the same on every platform.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : key_(mix_bits(seed)) {}

  constexpr std::uint64_t draw_bits() { return draw_random(key_, counter_++); }
  constexpr std::uint64_t draw_below(std::uint64_t bound) { return scale_random(draw_bits(), bound); }
  // Returns a value in [0, 1).
  constexpr double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  constexpr bool draw_boolean(double probability) { return draw_fraction() < probability; }

 private:
  std::uint64_t key_;
  std::uint64_t counter_ = 0;
};

}  // namespace lomond
