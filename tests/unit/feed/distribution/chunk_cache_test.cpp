#include "feed/distribution/chunk_cache.h"

#include <gtest/gtest.h>

#include "feed/feed_intervals.h"
#include "feed/storage/chunk_codec.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

struct RecordedOutput final : CacheOutput {
  void send_request(PublisherIndex parent, const ChunkRequest& request) override {
    parent_requests.emplace_back(parent, request);
  }
  void read_journal(SliceIndex /*slice_index*/, const PartitionSet& /*partitions*/) override { ++read_count; }
  void send_reply(RequesterId /*requester_id*/, const ChunkReply& reply) override {
    ++(reply.is_pending ? notice_count : reply_count);
  }

  std::vector<std::pair<PublisherIndex, ChunkRequest>> parent_requests;
  int read_count = 0;
  int reply_count = 0;
  int notice_count = 0;
};

// A parent that waits for a journal group can answer long after its child has read and evicted the slice.
TEST(ChunkCacheTest, AnswersARequestAfterALateReplyForAnotherInstrument) {
  constexpr std::array<Locate, 2> kLocates{1, kPartitionCount};
  const PartitionId partition = get_partition(kLocates[0]);
  ASSERT_EQ(get_partition(kLocates[1]), partition);
  Bytes chunk;
  for (const Locate locate : kLocates) itch::append_order_delete(chunk, locate, locate, locate);
  const Bytes record = encode_chunk(chunk);
  const PartitionSet partitions = PartitionSet().set(partition);
  const PublisherCounts counts{2};
  RecordedOutput output;
  ChunkCache cache({SliceTree(counts, 0).has_children(0) ? 1U : 0U, counts, 1 << 20}, output);
  cache.add_committed_slice(partitions);
  const auto request_instrument = [&](Locate locate) {
    cache.handle_request(0, {0, ChunkSelection().add_locate(locate), partitions});
    cache.send_messages(0);
  };

  request_instrument(kLocates[0]);
  ASSERT_EQ(output.parent_requests.size(), 1U);
  cache.send_messages(kParentDemandTimeout);
  cache.handle_journal_reply({0, {{partition, record}}});
  cache.remove_requester(0);
  cache.send_messages(kParentDemandTimeout);
  ASSERT_EQ(cache.get_size(), 0U);

  request_instrument(kLocates[1]);
  const auto& [parent, request] = output.parent_requests.front();
  ChunkReply late_reply{0, {{partition, record}}, request.selection};
  late_reply.checksum = late_reply.compute_checksum();
  cache.handle_parent_reply(parent, late_reply);
  cache.handle_journal_reply({0, {{partition, record}}});
  EXPECT_EQ(std::pair(output.read_count, output.reply_count), std::pair(2, 2));
}

// Returns when a child whose consumer waits reads the journal, if its parent gets no records and runs until stop_time.
Timestamp measure_fallback_time(Timestamp stop_time) {
  const PartitionSet partitions = PartitionSet().set(1);
  const PublisherCounts counts{2};
  const PublisherIndex parent_index = SliceTree(counts, 0).has_children(0) ? 0 : 1;
  RecordedOutput parent_output;
  RecordedOutput child_output;
  ChunkCache parent({parent_index, counts, 1 << 20}, parent_output);
  ChunkCache child({1 - parent_index, counts, 1 << 20}, child_output);
  child.handle_request(0, {0, partitions, partitions});
  child.send_messages(0);
  parent.handle_request(0, child_output.parent_requests.at(0).second);
  for (Timestamp now = 0;; now += 10 * kMillisecond) {
    if (now <= stop_time) parent.send_messages(now);
    if (std::exchange(parent_output.notice_count, 0) > 0) child.handle_parent_reply(parent_index, {.is_pending = true});
    child.send_messages(now);
    if (child_output.read_count > 0) return now;
  }
}

TEST(ChunkCacheTest, WaitsLongerForAParentThatIsAlive) {
  EXPECT_EQ(measure_fallback_time(0), kParentDemandTimeout);
  EXPECT_EQ(measure_fallback_time(5 * kParentNoticePeriod), 5 * kParentNoticePeriod + kParentDemandTimeout);
  EXPECT_EQ(measure_fallback_time(kNever), kParentPrefetchTimeout);
}

TEST(SliceTreeTest, BusyPublishersLeadOnlyAGroupWithoutOthers) {
  const std::vector<PublisherIndex> busy_indices{0, 1, 3, 4, 5, 7};
  const PublisherCounts counts{.total_count = 9, .max_group_size = 5, .busy_indices = busy_indices};
  std::vector<int> slice_counts(counts.total_count);
  for (SliceIndex slice = 0; slice < 12; ++slice) {
    for (PublisherIndex index = 0; index < counts.total_count; ++index)
      slice_counts[index] += SliceTree(counts, slice).has_children(index) ? 1 : 0;
  }
  EXPECT_EQ(slice_counts, (std::vector{0, 3, 4, 3, 0, 3, 4, 3, 4}));
}

TEST(ChunkCacheTest, AsksTheLeaderOfAnotherGroupBeforeTheJournal) {
  const PartitionSet partitions = PartitionSet().set(1);
  const PublisherCounts counts{.total_count = 4, .max_group_size = 2};
  RecordedOutput output;
  ChunkCache cache({2, counts, 1 << 20}, output);
  cache.handle_request(0, {0, partitions, partitions});
  cache.send_messages(0);
  cache.send_messages(kParentDemandTimeout);
  ASSERT_EQ(output.parent_requests.size(), 2U);
  EXPECT_EQ(std::pair(output.parent_requests[0].first, output.parent_requests[1].first), std::pair(0U, 1U));
  // The first parent's refusal does not end the wait for the second.
  cache.handle_parent_reply(0, {});
  cache.send_messages(kParentDemandTimeout + 1);
  EXPECT_EQ(output.read_count, 0);
  cache.send_messages(2 * kParentDemandTimeout);
  EXPECT_EQ(output.read_count, 1);
}

TEST(ChunkCacheTest, PeersOfAPublisherDoNotGrowWithTheCluster) {
  for (const std::uint32_t count : {131U, 1'000U}) {
    const PublisherCounts counts{count};
    std::vector<std::set<PublisherIndex>> peers(count);
    std::set<PublisherIndex> journal_readers;
    const auto add_link = [&](PublisherIndex child, std::optional<PublisherIndex> parent) {
      if (!parent) return void(journal_readers.insert(child));
      peers[child].insert(*parent);
      peers[*parent].insert(child);
    };
    for (PublisherIndex index = 0; index < count; ++index) {
      add_link(index, find_manifest_parent(counts, index));
      for (SliceIndex slice = 0; slice < 1'600; ++slice) add_link(index, SliceTree(counts, slice).find_parent(index));
    }
    EXPECT_LE(journal_readers.size(), counts.max_group_size) << count;
    EXPECT_LE(std::ranges::max(peers, {}, &std::set<PublisherIndex>::size).size(), 3 * counts.max_group_size / 2)
        << count;
  }
}

}  // namespace
}  // namespace lomond
