#include "runtime/delivery/rank_merger.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "runtime/delivery/feed_cursor.h"
#include "tape/generator/tape_generator.h"
#include "tests/support/memory_slice_source.h"

namespace lomond {
namespace {

std::vector<TapeKey> read_keys(MemorySliceSource& slices, const StrategyConfig& strategy, TapeKey first_key) {
  slices.restore_slices();
  std::vector<TapeKey> keys;
  for (FeedCursor cursor(strategy, slices, first_key); cursor.get_next_time() != kNever;) {
    for (cursor.load_next_slice(); cursor.has_event();) keys.push_back(cursor.take_event()->key);
  }
  return keys;
}

TEST(RankMerger, GivesTheOrderOfASortFromAnyKey) {
  constexpr int kInstrumentCount = 300;
  Bytes tape;
  generate_tape({30'000, kInstrumentCount, 1}, TapeCompression::kNone, 1,
                [&](ByteSpan bytes) { append_bytes(tape, bytes); });
  MemorySliceSource unranked(tape, 14'000);
  MemorySliceSource ranked(tape, 14'000);
  for (SliceIndex index = 0; index < ranked.get_slice_count(); ++index) rank_events(ranked.get_slice(index));

  std::vector<EventStream> streams;
  const SliceView& slice = ranked.get_slice(1);
  for (const Listing& listing : slice.listings) {
    streams.push_back(get_event_stream(slice.partitions[get_partition(listing.locate)], listing.locate));
  }
  ASSERT_TRUE(RankMerger().reset_streams(streams));

  Random random(1);
  for (const int symbol_count : {2, 3, 5, 10, 40, 2'000}) {
    StrategyConfig strategy;
    for (int count = 0; count < symbol_count; ++count) {
      strategy.symbols.symbols.emplace_back(fmt::format("S{:04}", 1 + random.draw_below(kInstrumentCount)));
    }
    const std::vector<TapeKey> expected = read_keys(unranked, strategy, 0);
    ASSERT_EQ(read_keys(ranked, strategy, 0), expected) << "symbol_count=" << symbol_count;
    const auto first = std::next(expected.begin(), static_cast<std::ptrdiff_t>(random.draw_below(expected.size())));
    ASSERT_EQ(read_keys(ranked, strategy, *first), std::vector(first, expected.end()));
  }
}

}  // namespace
}  // namespace lomond
