#include "runtime/delivery/event_digest.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/delivery/feed_checksums.h"
#include "runtime/delivery/feed_run.h"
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

TEST(EventDigest, RunThatThrowsDigestsTheEarlierEventsAsSingleInputsDo) {
  Random random(2);
  std::array<MarketEvent, 5> events;
  std::array<const MarketEvent*, events.size() + kEventPrefetchDistance> pointers{};
  const std::array<Duration, events.size()> delays{7, 0, 3, 9, 9};
  for (std::size_t index = 0; index < events.size(); ++index) {
    EventWords words{};
    std::ranges::generate(words, [&] { return random.draw_bits(); });
    events[index] = std::bit_cast<MarketEvent>(words);
    events[index].key = (100 + index) << 16;
    pointers[index] = &events[index];
  }
  FeedRun run{{pointers.data(), events.size()}, delays.data(), kNever};
  std::uint64_t expected_digest = 0;
  FeedChecksum expected_checksum;
  const auto consume_event = [&](const MarketEvent& event, Timestamp time) {
    if (&event == &events.back()) throw std::runtime_error("callback failure");
    expected_digest = extend_digest(expected_digest, Input{.delivery_time = time, .event = &event});
    add_to_checksum(expected_checksum, event);
    return true;
  };
  EXPECT_THROW(run.consume_events(consume_event), std::runtime_error);
  EXPECT_EQ(run.count, 4);
  EXPECT_EQ(run.time, 112);
  EXPECT_EQ(run.next_key, events[3].key + 1);
  EXPECT_EQ(run.digest, expected_digest);
  EXPECT_EQ(run.checksum.sum, expected_checksum.sum);
  EXPECT_EQ(run.checksum.weighted_sum, expected_checksum.weighted_sum);
}

}  // namespace
}  // namespace lomond
