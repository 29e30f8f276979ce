#include "runtime/input.h"

#include <wmmintrin.h>

#include "base/codec.h"
#include "base/units.h"

namespace lomond {
namespace {

template <typename... Fields>
std::uint64_t hash_fields(std::uint64_t digest, Fields... fields) {
  const std::array words{static_cast<std::uint64_t>(fields)...};
  return mix_bits(digest ^ hash_bytes({reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)}));
}

// The keys of an NH hash: the sum of the carry-less products of each pair of keyed words.
alignas(16) constexpr std::array<std::uint64_t, 8> kEventHashKeys = [] {
  std::array<std::uint64_t, 8> keys{};
  for (std::size_t index = 0; index < keys.size(); ++index) keys[index] = draw_random(0, index);
  return keys;
}();

constexpr std::uint64_t chain_event_hash(std::uint64_t digest, std::uint64_t low, std::uint64_t high, Timestamp time) {
  constexpr std::uint64_t kFactor = 0x9E3779B97F4A7C15;
  return std::rotl((digest ^ (low * kFactor + high + static_cast<std::uint64_t>(time))) * kFactor, 32);
}

[[gnu::target("pclmul,sse4.1")]] std::uint64_t extend_digest_with_pclmul(std::uint64_t digest, const FeedRun& run) {
  const auto* keys = reinterpret_cast<const __m128i*>(kEventHashKeys.data());
  for (std::size_t index = 0; index < run.size; ++index) {
    __m128i sum{};
#pragma GCC unroll 4
    for (std::size_t pair = 0; pair < kEventHashKeys.size() / 2; ++pair) {
      const __m128i words = _mm_loadu_si128(reinterpret_cast<const __m128i*>(run.events[index]) + pair) ^ keys[pair];
      sum ^= _mm_clmulepi64_si128(words, words, 0x10);
    }
    digest = chain_event_hash(digest, sum[0], sum[1], run.delivery_times[index]);
  }
  return digest;
}

}  // namespace

std::string describe_input(const Input& input) {
  const std::string time = format_time_of_day(input.delivery_time);
  if (input.source == InputSource::kTimer) return fmt::format("timer {} at {}", input.timer_id, time);
  if (input.source == InputSource::kReport) {
    return fmt::format("the report for order {} at {}", input.report->client_order_id, time);
  }
  return fmt::format("the feed message with timestamp {} and stock locate {}, delivered at {}",
                     format_time_of_day(input.event->get_exchange_timestamp()), input.event->instrument_id, time);
}

std::uint64_t extend_digest(std::uint64_t digest, const Report& report) {
  return hash_fields(digest, report.type, report.timestamp, report.token, report.previous_token,
                     report.symbol.get_bits(), report.side, report.shares, report.price, report.time_in_force,
                     report.display, report.code, report.reference);
}

std::uint64_t extend_digest(std::uint64_t digest, const TimedOrder& order) {
  const OrderMessage& message = order.message;
  return hash_fields(digest, order.arrival_time, message.action, message.token, message.existing_token,
                     message.symbol.get_bits(), message.side, message.shares, message.price, message.time_in_force,
                     message.display);
}

std::uint64_t extend_digest(std::uint64_t digest, const Input& input) {
  if (input.source == InputSource::kFeed) return extend_digest(digest, FeedRun{&input.event, &input.delivery_time, 1});
  std::uint64_t hash = fold_words(static_cast<std::uint64_t>(input.source), input.timer_id << 2, input.delivery_time);
  if (input.source == InputSource::kReport) hash = extend_digest(hash, input.report->report);
  return mix_bits(digest ^ hash);
}

std::uint64_t extend_digest(std::uint64_t digest, const FeedRun& run) {
  return __builtin_cpu_supports("pclmul") ? extend_digest_with_pclmul(digest, run)
                                          : extend_digest_portably(digest, run);
}

std::uint64_t extend_digest_portably(std::uint64_t digest, const FeedRun& run) {
  for (std::size_t index = 0; index < run.size; ++index) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 8>>(*run.events[index]);
    __uint128_t sum = 0;
    for (std::size_t first = 0; first < words.size(); first += 2) {
      const __uint128_t factor = words[first] ^ kEventHashKeys[first];
      for (std::uint64_t bits = words[first + 1] ^ kEventHashKeys[first + 1]; bits != 0; bits &= bits - 1) {
        sum ^= factor << std::countr_zero(bits);
      }
    }
    digest = chain_event_hash(digest, static_cast<std::uint64_t>(sum), static_cast<std::uint64_t>(sum >> 64),
                              run.delivery_times[index]);
  }
  return digest;
}

}  // namespace lomond
