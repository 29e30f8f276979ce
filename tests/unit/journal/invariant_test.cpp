// Each test breaks one invariant of a replica, and expects the process to stop with the values in its message.
#include <gtest/gtest.h>

#include "journal/replica/replica.h"
#include "tests/support/simulated_disk.h"

namespace lomond::journal {
namespace {

// A serving replica whose stream "a" has 3 flushed records in epoch 5, of which 2 are committed.
class ReplicaDeathTest : public testing::Test, ReplicaNetwork, TaskRunner {
 protected:
  static constexpr ConnectionId kConnectionId = 1;
  static constexpr SessionId kSessionId = 1;
  static constexpr Epoch kEpoch{5, 1};

  ReplicaDeathTest() {
    for (const char* record : {"first", "second", "third", "fourth"}) records_.append_record(to_bytes(record));
    for (const int peer_index : {1, 2}) replica_.handle_peer_reply(peer_index, GossipReply{{1, 1, 1}, 1, true});
    replica_.finish_batch();
    send_request(FenceRequest{kSessionId, "a", false, kEpoch});
    send_request(AdoptRequest{kSessionId, {.fence_epoch = kEpoch, .history = {{kEpoch, 0}}}});
    send_request(RoundRequest{{{kSessionId, 0, get_records(0, 2)}}});
    send_request(RoundRequest{{{kSessionId, 2, get_records(2, 3)}}});
    finish_tasks();
  }

  void send_request(const Request& request) {
    replica_.handle_request(kConnectionId, request);
    replica_.finish_batch();
  }

  RecordBatch get_records(std::uint64_t first_index, std::uint64_t end_index) const {
    return slice_batch(records_.get_batch(), first_index, end_index);
  }
  void append_fourth_record() { send_request(RoundRequest{{{kSessionId, 2, get_records(3, 4)}}}); }
  StoredStream& get_stream() { return storage_.get_streams().front(); }
  StreamState& get_state() { return get_stream().log.state; }

  void complete_last_task_twice() {
    const Completion completion = tasks_.back()();
    completion();
    completion();
  }

  void send_reply(ConnectionId, const Reply&) override {}
  void send_to_peer(int, const Request&) override {}
  void start_task(TaskQueue, Task task) override { tasks_.push_back(std::move(task)); }
  void finish_tasks() override {
    for (const Task& task : std::exchange(tasks_, {})) task()();
  }

  RecordBuffer records_;
  std::vector<Task> tasks_;
  SimulatedDisk disk_{0};
  Storage storage_{disk_, *this, {.max_blocking_write_size = 0}};
  Replica replica_{0, 1, storage_, *this};
};

using ReplicaRoundTest = ReplicaDeathTest;

TEST_F(ReplicaRoundTest, PartialRoundIsFlushedWithItsLastPart) {
  send_request(RoundRequest{{{kSessionId, 2, get_records(3, 4)}}, RoundPart::kPartial});
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position.length, 3);
  send_request(RoundRequest{{}, RoundPart::kLast});
  EXPECT_EQ(get_stream().flushed_position.length, 4);
}

TEST_F(ReplicaRoundTest, WholeRoundDoesNotWaitForAnOpenOne) {
  send_request(RoundRequest{{}, RoundPart::kPartial});
  append_fourth_record();
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position.length, 4);
}

TEST_F(ReplicaRoundTest, DeferrableRoundWaitsOnlyForAnOpenOne) {
  send_request(RoundRequest{{}, RoundPart::kPartial});
  send_request(RoundRequest{{{kSessionId, 2, get_records(3, 4)}}, RoundPart::kDeferrable});
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position.length, 3);
  send_request(RoundRequest{{}, RoundPart::kLast});
  EXPECT_EQ(get_stream().flushed_position.length, 4);
  records_.append_record(to_bytes("fifth"));
  send_request(RoundRequest{{{kSessionId, 2, get_records(4, 5)}}, RoundPart::kDeferrable});
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position.length, 5);
}

TEST_F(ReplicaRoundTest, AbandonedRoundIsFlushedAfterTwoTicks) {
  send_request(RoundRequest{{{kSessionId, 2, get_records(3, 4)}}, RoundPart::kPartial});
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(replica_.is_tick_needed());
    replica_.handle_tick();
  }
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position.length, 4);
}

TEST_F(ReplicaDeathTest, ValidAppendPassesAllChecks) {
  append_fourth_record();
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position, (LogPosition{kEpoch, 4}));
  EXPECT_EQ(get_state().commit_length, 2U);
}

TEST_F(ReplicaDeathTest, IgnoresAFenceRequestFromAReplacedConnection) {
  replica_.handle_request(kConnectionId - 1, FenceRequest{kSessionId, "a", false, kEpoch});
  replica_.finish_batch();
  append_fourth_record();
  finish_tasks();
  EXPECT_EQ(get_stream().flushed_position, (LogPosition{kEpoch, 4}));
}

TEST_F(ReplicaDeathTest, AdoptedLogLacksACommit) {
  const Epoch epoch{6, 1};
  send_request(FenceRequest{kSessionId, "a", false, epoch});
  const StreamState log{.fence_epoch = epoch, .history = {{kEpoch, 0}, {epoch, 1}}, .record_count = 1};
  EXPECT_DEATH(send_request(AdoptRequest{kSessionId, log}), "truncation to length=1 is below commit_length=2");
}

TEST_F(ReplicaDeathTest, FencedWriterAppends) {
  get_state().fence_epoch.number = 6;
  EXPECT_DEATH(append_fourth_record(), "stream a: the writer's epoch=5 differs from fence_epoch=6");
}

TEST_F(ReplicaDeathTest, VoteDecreases) {
  get_stream().flushed_position.length = 2;
  EXPECT_DEATH(send_request(FenceRequest{kSessionId, "a", false, kEpoch}),
               "epoch=5, length=3. would decrease to .epoch=5, length=2");
}

TEST_F(ReplicaDeathTest, TransferWasNotRequested) {
  EXPECT_DEATH(replica_.handle_peer_reply(1, TransferReply{"a"}), "replica 1 sent a transfer, but transfer_count=0");
}

TEST_F(ReplicaDeathTest, WriteReplacesACommitOrLeavesAGap) {
  EXPECT_DEATH(Storage::write_batch(get_stream(), get_records(1, 4)), "first_index=1 is outside .* .2, 3.");
  EXPECT_DEATH(Storage::write_batch(get_stream(), get_records(4, 4)), "first_index=4 is outside .* .2, 3.");
}

TEST_F(ReplicaDeathTest, WriteBreaksTheHashChain) {
  RecordBatch batch = get_records(3, 4);
  ++batch.first_digest;
  EXPECT_DEATH(Storage::write_batch(get_stream(), batch), "stream a: .*3");
}

TEST_F(ReplicaDeathTest, FenceFallsBelowAFlushedOne) {
  append_fourth_record();
  get_state().fence_epoch.number = 4;
  EXPECT_DEATH(finish_tasks(), "fence_epoch=4 is below the flushed fence_epoch=5");
}

TEST_F(ReplicaDeathTest, LogWriteCompletesTwice) {
  append_fourth_record();
  EXPECT_DEATH(complete_last_task_twice(), "log write size=[0-9]+ exceeds backlog_size=0");
}

TEST_F(ReplicaDeathTest, SegmentWriteCompletesTwice) {
  get_state().is_bulk = true;
  append_fourth_record();
  EXPECT_DEATH(complete_last_task_twice(), "stream a: segment size=26 exceeds backlog_size=0");
}

TEST_F(ReplicaDeathTest, CommitExceedsTheLog) {
  get_state().commit_length = 9;
  EXPECT_DEATH(append_fourth_record(), "stream a: commit_length=9 exceeds length=4");
}

TEST_F(ReplicaDeathTest, LogIsAheadOfItsFence) {
  get_state().history.push_back({{7, 1}, 3});
  EXPECT_DEATH(storage_.save_stream(get_stream()), "the log's epoch=7 exceeds fence_epoch=5");
}

TEST_F(ReplicaDeathTest, StateDiffersFromTheRecords) {
  get_state().record_count = 4;
  EXPECT_DEATH(storage_.save_stream(get_stream()), "the tail ends at index=3 .* record_count=4");
}

TEST_F(ReplicaDeathTest, ReadIsOutsideTheLog) {
  EXPECT_DEATH(get_stream().log.find_blocks(1, 3, 100), "none of 0 blocks holds first_index=1");
  EXPECT_DEATH(get_stream().log.read_tail(2, 4), "records .2, 4. of stream a are outside the tail .0, 3.");
}

}  // namespace
}  // namespace lomond::journal
