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

TEST_F(SalvageReportTest, PeerReportsNoLossWhileAReplicaRestoresSeveralBatches) {
  RecordBuffer records;
  records.append_record(Bytes(8 << 20));
  const RecordBatch batch = records.get_batch();
  const Epoch epoch{5, 1};
  const StreamState state{true, epoch, {{epoch, 0}}, 1, batch.end_digest, false, 1};
  SimulatedDisk disk(0);
  for (const char* stream : {"a", "b"})
    append_segment_frame(disk.files[kSalvageFile], {{stream, 1, 0, 0, state}, RecordBuffer(batch)}, 0,
                         disk.get_identity());
  Storage storage(disk, *this, {});
  Replica replica(0, 1, storage, *this);
  for (const int index : {1, 2}) replica.handle_peer_reply(index, GossipReply{{1, 1, 1}, 1, true});
  replica.finish_batch();
  replica.handle_request(1, SubscribeRequest{1, 1});
  const StreamReport report = reports_.at(1);
  ASSERT_EQ(report.state.record_count, 0U) << "stream a must fill the first batch";

  SimulatedDisk peer_disk(0);
  Storage peer_storage(peer_disk, *this, {});
  StreamLog log("b");
  log.state = report.state;
  ASSERT_EQ(log.state.expected_length, 1U);
  peer_storage.add_stream(std::move(log));
  Replica peer(1, 1, peer_storage, *this);
  peer.handle_peer_reply(0, GossipReply{{1, 1, 1}, 1, true, {report}});
  peer.handle_peer_reply(2, GossipReply{{1, 1, 1}, 1, true});
  peer.finish_batch();
  EXPECT_FALSE(peer.is_serving());
}

}  // namespace
}  // namespace lomond::journal
