#include "journal/commit_relay.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "io/process.h"
#include "journal/relay_mailbox.h"
#include "journal/relayed_store.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {
namespace {

using journal::RelayMailbox;
using journal::RelayRequest;

enum class RelayMode : std::uint8_t { kPlain, kPolling, kBatching };

class CommitRelayTest : public testing::TestWithParam<RelayMode> {
 protected:
  static constexpr double kMaxLead = 4;

  struct Writer {
    RelayMailbox& get_mailbox() const { return *mapping.get_data<RelayMailbox>(); }

    SharedMapping mapping;
    std::unique_ptr<RecordSink> sink;
  };

  ~CommitRelayTest() override {
    relay_thread_.request_stop();
    wake_relay();
  }

  Writer open_writer(const std::string& stream, CommitRelay::WriterPolicy policy = {}) {
    const FileDescriptor mailbox = relay_.connect_stream(stream, std::move(policy));
    RelayedStore relayed_store(*store_, stream, mailbox.get(), relay_.get_wakeup_descriptor());
    return {SharedMapping(mailbox.get(), true), relayed_store.open_sink(stream, StreamClass::kDependent)};
  }

  Writer open_paced_writer(const std::string& stream, const std::atomic<double>& position) {
    const auto read_position = [this, &position] {
      ++position_read_count_;
      return position.load();
    };
    return open_writer(stream, {.read_position = read_position});
  }

  // Appends a record to the stream "leader", and returns whether the reply is withheld for several rounds after the
  // record has committed.
  bool is_reply_withheld(const Writer& leader) {
    const auto source = store_->open_source("leader", leader.sink->get_record_count(), ReadMode::kFollow);
    leader.sink->append_record(Bytes{1});
    EXPECT_TRUE(source->read_record());
    const auto is_pending = [&] { return leader.get_mailbox().request != RelayRequest::kNone; };
    for (position_read_count_ = 0; position_read_count_ < 10 && is_pending();) sleep_for(kMillisecond);
    return is_pending();
  }

  std::vector<Bytes> read_records(const std::string& stream) {
    std::vector<Bytes> records;
    const auto source = store_->open_source(stream, 0, ReadMode::kCommitted);
    while (const auto record = source->read_record()) records.emplace_back(record->begin(), record->end());
    return records;
  }

  // The replica is paused and then killed. Restarting it would fork this process while the relay's threads run.
  void expect_commits_without_replica(int replica_index) {
    const Writer writer = open_writer("a");
    std::vector<Bytes> expected;
    const auto commit_records = [&] {
      for (int count = 0; count < 5; ++count) {
        writer.sink->append_record(expected.emplace_back(1, expected.size()));
        writer.sink->wait_for_commit();
      }
    };
    replicas_.wait_until_serving();
    replicas_.pause_replica(replica_index);
    commit_records();
    replicas_.stop_replica(replica_index, SIGKILL);
    commit_records();
    EXPECT_EQ(read_records("a"), expected);
  }

  void wake_relay() const { eventfd_write(relay_.get_wakeup_descriptor(), 1); }
  JournalStore& get_store() const { return *store_; }

  std::atomic<double> slowest_position = 0;
  std::atomic<double> leader_position = 0;

 private:
  std::atomic<int> position_read_count_ = 0;
  TemporaryDirectory directory_;
  ReplicaProcesses replicas_{directory_.get_path(), 0,
                             GetParam() == RelayMode::kPolling ? get_thread_cores() : CoreList()};
  std::unique_ptr<JournalStore> store_ = replicas_.connect();
  CommitRelay relay_{replicas_.get_address(), kMaxLead};
  std::jthread relay_thread_{[this, mode = GetParam()](const std::stop_token& token) {
    if (mode == RelayMode::kPolling) {
      relay_.enable_polling(get_thread_cores());
      relay_.enable_flush_requests();
    }
    if (mode == RelayMode::kBatching) relay_.enable_batching();
    while (!token.stop_requested()) relay_.run_once();
  }};
};

TEST_P(CommitRelayTest, CommitsRecordsLargerThanTheMailbox) {
  for (const bool is_dependent : {true, false}) {
    const std::string stream = is_dependent ? "dependent" : "deferred";
    const Writer writer = open_writer(stream, {.is_dependent = is_dependent});
    std::vector<Bytes> expected;
    for (const std::size_t size : {0, 65'535, 65'536, 2 * 65'535, 200'000, 1}) {
      Bytes& record = expected.emplace_back(size);
      for (std::size_t index = 0; index < size; ++index) record[index] = index % 251;
      writer.sink->append_record(record);
    }
    writer.sink->wait_for_commit();
    EXPECT_TRUE(read_records(stream) == expected);
    writer.sink->seal_stream();
    EXPECT_TRUE(open_writer(stream).sink->is_sealed());
  }
}

TEST_P(CommitRelayTest, RestartedWriterContinuesUntilAnotherFencesIt) {
  const Writer first_writer = open_writer("a");
  first_writer.sink->append_record(Bytes{1});
  first_writer.sink->wait_for_commit();
  const Writer restarted_writer = open_writer("a");
  EXPECT_EQ(restarted_writer.sink->get_record_count(), 1);

  const auto direct_sink = get_store().open_sink("a", StreamClass::kDependent);
  restarted_writer.sink->append_record(Bytes{2});
  EXPECT_THROW(restarted_writer.sink->wait_for_commit(), FencedError);
  EXPECT_EQ(read_records("a"), std::vector<Bytes>{Bytes{1}});
}

TEST_P(CommitRelayTest, CommitsWithoutTheFirstReplica) { expect_commits_without_replica(0); }
TEST_P(CommitRelayTest, CommitsWithoutTheSecondReplica) { expect_commits_without_replica(1); }
TEST_P(CommitRelayTest, CommitsWithoutTheThirdReplica) { expect_commits_without_replica(2); }

TEST_P(CommitRelayTest, InvalidRequestFencesOnlyItsWriter) {
  const Writer invalid_writer = open_writer("invalid");
  const Writer valid_writer = open_writer("valid");
  invalid_writer.get_mailbox().request = std::bit_cast<RelayRequest>(std::uint8_t{200});
  wake_relay();
  EXPECT_THROW(invalid_writer.sink->wait_for_commit(), FencedError);
  valid_writer.sink->append_record(Bytes{1});
  valid_writer.sink->wait_for_commit();
  EXPECT_EQ(read_records("invalid").size(), 0);
  EXPECT_EQ(read_records("valid").size(), 1);
}

TEST_P(CommitRelayTest, HoldsTheLeaderUntilTheSlowestAdvancesOrSeals) {
  const Writer slowest = open_paced_writer("slowest", slowest_position);
  const Writer leader = open_paced_writer("leader", leader_position);
  leader_position = kMaxLead + 1;
  EXPECT_TRUE(is_reply_withheld(leader));
  open_writer("unpaced").sink->seal_stream();
  slowest_position = 1;  // Without a request or a wake-up.
  EXPECT_EQ(leader.sink->get_record_count(), 1);

  leader_position = kMaxLead + 2;
  EXPECT_TRUE(is_reply_withheld(leader));
  slowest.sink->seal_stream();
  EXPECT_EQ(leader.sink->get_record_count(), 2);
}

TEST_P(CommitRelayTest, CommitsWhileASlowerWriterCommitsOrStops) {
  leader_position = 1;
  const Writer slowest = open_paced_writer("slowest", slowest_position);
  const Writer leader = open_paced_writer("leader", leader_position);
  std::vector<Bytes> expected;
  for (std::uint8_t index = 0; index < 20; ++index) {
    if (index < 10) slowest.sink->append_record(Bytes{index});
    leader.sink->append_record(expected.emplace_back(1, index));
  }
  leader.sink->wait_for_commit();
  EXPECT_EQ(read_records("leader"), expected);
  EXPECT_EQ(slowest.sink->get_record_count(), 10);
}

INSTANTIATE_TEST_SUITE_P(Modes, CommitRelayTest,
                         testing::Values(RelayMode::kPlain, RelayMode::kPolling, RelayMode::kBatching));

}  // namespace
}  // namespace lomond
