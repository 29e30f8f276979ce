// The order in which a recovering replica restores salvaged updates and reports its log.
#include <gtest/gtest.h>

#include "journal/replica/replica.h"
#include "tests/support/simulated_disk.h"

namespace lomond::journal {
namespace {

class SalvageReportTest : public testing::Test, public ReplicaNetwork, public TaskRunner {
 protected:
  void send_reply(ConnectionId, const Reply& reply) override {
    if (const auto* gossip = std::get_if<GossipReply>(&reply)) reports_ = gossip->reports;
  }
  void send_to_peer(int, const Request&) override {}
  void start_task(TaskQueue, Task task) override { tasks_.push_back(std::move(task)); }
  void finish_tasks() override {
    for (const Task& task : std::exchange(tasks_, {})) task()();
  }

  std::vector<StreamReport> reports_;
  std::vector<Task> tasks_;
};

TEST_F(SalvageReportTest, FirstReportAfterATransferIncludesTheSalvagedSuccessors) {
  RecordBuffer records;
  for (const char* record : {"first", "damaged", "third"}) records.append_record(to_bytes(record));
  const auto make_segment = [&](std::uint64_t index) {
    const Epoch epoch{5, 1};
    const RecordBatch batch = slice_batch(records.get_batch(), index, index + 1);
    const StreamState state{true, epoch, {{epoch, 0}}, batch.end_index, batch.end_digest};
    return Segment{{"a", index + 1, index, batch.first_digest, state}, RecordBuffer(batch)};
  };
  SimulatedDisk disk(0);
  for (const std::uint64_t index : {0U, 1U, 2U}) {
    append_segment_frame(disk.files[kSegmentFile], make_segment(index), 0, disk.get_identity());
    if (index == 1) disk.files[kSegmentFile].back() ^= 1;
  }
  Storage storage(disk, *this, {});
  Replica replica(0, 1, storage, *this);
  const Segment missing = make_segment(1);
  replica.handle_peer_reply(1, GossipReply{{1, 1, 1}, 1, true, {{0, "a", missing.update.state}}});
  replica.handle_peer_reply(2, GossipReply{{1, 1, 1}, 1, true});
  replica.finish_batch();

  replica.handle_peer_reply(1, TransferReply{"a", missing.update.state, missing.records.get_batch()});
  replica.handle_request(1, SubscribeRequest{1, 1});
  ASSERT_EQ(reports_.size(), 1U);
  EXPECT_EQ(reports_[0].state.record_count, 3U);
}

}  // namespace
}  // namespace lomond::journal
