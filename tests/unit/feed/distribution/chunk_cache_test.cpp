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
  void send_reply(RequesterId /*requester_id*/, const ChunkReply& /*reply*/) override { ++reply_count; }

  std::vector<std::pair<PublisherIndex, ChunkRequest>> parent_requests;
  int read_count = 0;
  int reply_count = 0;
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

}  // namespace
}  // namespace lomond
