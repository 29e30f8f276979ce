#include "runtime/delivery/event_digest.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/delivery/input.h"

namespace lomond {
namespace {

using EventWords = std::array<std::uint64_t, 8>;

std::uint64_t digest_event(std::uint64_t digest, const EventWords& words, std::uint64_t time) {
  const auto event = std::bit_cast<MarketEvent>(words);
  return extend_digest(digest, Input{.delivery_time = static_cast<Timestamp>(time), .event = &event});
}

TEST(EventDigest, EveryBitOfTwoEventsAndTheirTimesChangesTheBitsThatAFrontierStores) {
  const std::uint64_t first_digest = digest_event(0, {}, 0);
  std::set<std::uint32_t> digests{static_cast<std::uint32_t>(digest_event(first_digest, {}, 0))};
  constexpr std::size_t kBitCount = 8 * (sizeof(MarketEvent) + sizeof(Timestamp));
  for (std::size_t bit = 0; bit < kBitCount; ++bit) {
    EventWords words{};
    std::uint64_t time = 0;
    (bit / 64 < words.size() ? words[bit / 64] : time) = std::uint64_t{1} << bit % 64;
    digests.insert(digest_event(first_digest, words, time));
    digests.insert(digest_event(digest_event(0, words, time), {}, 0));
  }
  EXPECT_EQ(digests.size(), 1 + 2 * kBitCount);
}

TEST(EventDigest, PortableHashEqualsTheFastOne) {
  if (!has_fast_event_hash()) GTEST_SKIP() << "the processor lacks PCLMULQDQ";
  Random random(1);
  for (int trial = 0; trial < 100; ++trial) {
    EventWords words{};
    std::ranges::generate(words, [&] { return random.draw_bits(); });
    const auto event = std::bit_cast<MarketEvent>(words);
    for (const int half : {0, 1})
      EXPECT_EQ(std::uint64_t{hash_event_portably(event)[half]}, std::uint64_t{hash_event(event)[half]});
  }
}

}  // namespace
}  // namespace lomond
