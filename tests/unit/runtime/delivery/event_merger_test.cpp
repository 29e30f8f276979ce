#include "runtime/delivery/event_merger.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace lomond {
namespace {

using EventStreams = std::vector<std::vector<MarketEvent>>;

std::vector<TapeKey> merge_keys(EventMerger& merger, const EventStreams& streams) {
  std::vector<std::vector<TapeKey>> stream_keys(streams.size());
  std::vector<EventStream> views;
  for (std::size_t index = 0; index < streams.size(); ++index) {
    std::ranges::transform(streams[index], std::back_inserter(stream_keys[index]), &MarketEvent::key);
    views.push_back({stream_keys[index], streams[index].data()});
  }
  std::vector<TapeKey> keys;
  for (merger.reset_streams(views); !merger.get_batch().empty(); merger.skip_events(1))
    keys.push_back(merger.get_batch().front()->key);
  return keys;
}

TEST(EventMerger, HasNoEventsWithEmptyStreams) {
  EventMerger merger;
  EXPECT_TRUE(merger.get_batch().empty());
  EXPECT_TRUE(merge_keys(merger, EventStreams(3)).empty());
}

// Keys come in bursts, which share their leading digits, and a few streams have most of the events.
TEST(EventMerger, RestoresTheTapeOrderAcrossBatches) {
  Random random(1);
  EventMerger merger;
  for (const std::size_t stream_count : {1, 2, 7, 400}) {
    for (const std::size_t event_count : {1, 1024, 1025, 6000}) {
      EventStreams streams(stream_count);
      std::vector<TapeKey> expected;
      for (TapeKey key = 0; expected.size() < event_count;) {
        key += 1 + random.draw_below(random.draw_boolean(0.01) ? TapeKey{1} << 44 : 3);
        streams[random.draw_below(1 + random.draw_below(stream_count))].push_back({.key = key});
        expected.push_back(key);
      }
      ASSERT_EQ(merge_keys(merger, streams), expected) << stream_count << " streams, " << event_count << " events";
    }
  }
}

TEST(EventMerger, SplitsABatchWhoseKeyOffsetsLeaveNoBitsForTheStream) {
  EventStreams streams(100);
  std::vector<TapeKey> expected;
  for (TapeKey index = 0; index < 250; ++index)
    streams[index * 7 % 100].push_back({expected.emplace_back(index << 56)});
  EventMerger merger;
  EXPECT_EQ(merge_keys(merger, streams), expected);
}

// Sorting them would hide a defective feed from the check of the key order.
TEST(EventMerger, KeepsDecreasingKeysOfOneStreamInTheirOrder) {
  EventStreams streams(2);
  for (const TapeKey key : {10, 30, 20, 50}) streams[0].push_back({.key = key});
  for (const TapeKey key : {25, 40}) streams[1].push_back({.key = key});
  EventMerger merger;
  EXPECT_EQ(merge_keys(merger, streams), (std::vector<TapeKey>{10, 25, 30, 20, 40, 50}));
}

}  // namespace
}  // namespace lomond
