// The part of the input digest that covers a feed event. It is an NH hash of all 64 bytes: the sum of the carry-less
// products of each pair of keyed words.
#pragma once

#include <immintrin.h>

#include <cstring>

#include "base/hash.h"
#include "lomond/types.h"

namespace lomond {

using EventHash [[gnu::vector_size(16)]] = std::uint64_t;

inline constexpr auto kEventHashKeys = [] {
  std::array<std::uint64_t, 8> keys{};
  for (std::size_t index = 0; index < keys.size(); ++index) keys[index] = draw_random(0, index);
  return keys;
}();

template <typename Multiplier>
[[gnu::always_inline]] inline EventHash sum_word_products(const MarketEvent& event, Multiplier multiply_words) {
  EventHash sum{};
#pragma GCC unroll 4
  for (std::size_t pair = 0; pair < 4; ++pair) {
    EventHash words;
    std::memcpy(&words, reinterpret_cast<const std::byte*>(&event) + pair * sizeof(words), sizeof(words));
    sum ^= multiply_words(words ^ EventHash{kEventHashKeys[2 * pair], kEventHashKeys[2 * pair + 1]});
  }
  return sum;
}

inline bool has_fast_event_hash() { return __builtin_cpu_supports("pclmul"); }

// Requires has_fast_event_hash. Unlike the intrinsic, the instruction needs no target attribute in its callers.
[[gnu::always_inline]] inline EventHash hash_event(const MarketEvent& event) {
  return sum_word_products(event, [](EventHash words) {
    asm volatile("pclmulqdq $0x10, %0, %0" : "+x"(words));
    return words;
  });
}

inline bool has_avx2_event_hash() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq"); }

// Requires has_avx2_event_hash. Each multiplication makes two products.
[[gnu::target("avx2,vpclmulqdq")]] inline EventHash hash_event_with_avx2(const MarketEvent& event) {
  const auto* words = reinterpret_cast<const __m256i_u*>(&event);
  const auto* keys = reinterpret_cast<const __m256i_u*>(kEventHashKeys.data());
  const __m256i low = _mm256_loadu_si256(words) ^ _mm256_loadu_si256(keys);
  const __m256i high = _mm256_loadu_si256(words + 1) ^ _mm256_loadu_si256(keys + 1);
  const __m256i sums = _mm256_clmulepi64_epi128(low, low, 0x10) ^ _mm256_clmulepi64_epi128(high, high, 0x10);
  return std::bit_cast<EventHash>(_mm256_castsi256_si128(sums) ^ _mm256_extracti128_si256(sums, 1));
}

inline EventHash hash_event_portably(const MarketEvent& event) {
  return sum_word_products(event, [](EventHash words) {
    __uint128_t product = 0;
    for (std::uint64_t bits = words[1]; bits != 0; bits &= bits - 1) {
      product ^= __uint128_t{words[0]} << std::countr_zero(bits);
    }
    return std::bit_cast<EventHash>(product);
  });
}

inline constexpr std::uint64_t kEventHashFactor = 0x9E3779B97F4A7C15;

inline std::uint64_t fold_event_hash(EventHash hash) { return hash[0] * kEventHashFactor + hash[1]; }

inline EventHash hash_event_on_any_cpu(const MarketEvent& event) {
  return has_fast_event_hash() ? hash_event(event) : hash_event_portably(event);
}

// A bijection of `digest`, with a dependency chain of five cycles.
inline std::uint64_t chain_event_hash(std::uint64_t digest, EventHash hash, Timestamp delivery_time) {
  return std::rotl((digest ^ (fold_event_hash(hash) + static_cast<std::uint64_t>(delivery_time))) * kEventHashFactor,
                   32);
}

}  // namespace lomond
