#include "journal/relay/commit_relay.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>
#include <set>
#include <thread>

#include "io/local_socket.h"
#include "io/process.h"
#include "journal/relay/relay_protocol.h"
#include "journal/relay/relayed_store.h"
#include "journal/relay/stream_tail.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {
namespace {

class CommitRelayTest : public testing::Test {
 protected:
  static constexpr std::size_t kTailSize = 16 << 10;

  CommitRelayTest() { replace_relay(); }

  // The new relay waits for the name until the previous one has ended.
  void replace_relay() {
    relay_thread_ = std::jthread([this](const std::stop_token& token) {
      CommitRelay relay(acquire_relay_name(relay_name_), *tasks_,
                        {.journal = replicas_.get_address(), .tail_size = kTailSize});
      while (!token.stop_requested()) relay.run_once(kMillisecond);
    });
  }

  std::unique_ptr<RecordSink> open_writer(const std::string& stream) {
    return RelayedStore(*store_, {.relay_name = relay_name_, .tasks = *tasks_, .stream = stream, .has_steps = true})
        .open_sink(stream, StreamClass::kDependent);
  }

  std::unique_ptr<RecordSource> open_follower(const std::string& stream) {
    return RelayedStore(*store_, {relay_name_, *tasks_}).open_source(stream, 0, ReadMode::kFollowInBatches);
  }

  void append_records(RecordSink& sink, std::size_t count, std::size_t size = 100) {
    for (; count > 0; --count) {
      Bytes& record = expected_.emplace_back(size);
      for (std::size_t index = 0; index < size; ++index) record[index] = (expected_.size() + index) % 251;
      sink.append_record(record);
    }
    sink.wait_for_commit();
  }

  static std::vector<Bytes> read_records(RecordSource& source, std::size_t max_count = SIZE_MAX) {
    std::vector<Bytes> records;
    while (const auto record = records.size() < max_count ? source.read_record() : std::nullopt) {
      records.emplace_back(record->begin(), record->end());
    }
    return records;
  }

  std::vector<Bytes> read_stream(const std::string& stream) {
    return read_records(*store_->open_source(stream, 0, ReadMode::kCommitted));
  }

  // The replica is paused and then killed. Restarting it would fork this process while the relay's thread runs.
  void expect_commits_without_replica(int replica_index) {
    const auto writer = open_writer("a");
    replicas_.wait_until_serving();
    append_records(*writer, 5);
    replicas_.pause_replica(replica_index);
    append_records(*writer, 5);
    replicas_.stop_replica(replica_index, SIGKILL);
    append_records(*writer, 5);
    EXPECT_EQ(read_stream("a"), expected_);
  }

  // A commit enters the tail some milliseconds after its reply.
  void wait_for_tail(const std::string& stream, std::uint64_t end_index) {
    const FileDescriptor socket = connect_local(relay_name_);
    send_local_message(socket, encode_value(journal::RelayHello(journal::FollowerHello{stream})));
    const journal::StreamTail tail(receive_local_message(socket).value().descriptors.at(0), false);
    while (tail.get_end_index() < end_index) sleep_for(kMillisecond);
  }

  // Returns how many of the expected records, which it then forgets, the follower got from the relay's memory.
  std::uint64_t follow_expected_records(RecordSource& follower) {
    const Counter& local_count = get_counter("records_followed_locally");
    const std::uint64_t initial_count = local_count;
    EXPECT_TRUE(read_records(follower, expected_.size()) == expected_);
    expected_.clear();
    return local_count - initial_count;
  }

  TemporaryDirectory directory_;
  const std::string relay_name_ = fmt::format("lomond-test-{:x}", hash_bytes(generate_key()));
  ReplicaProcesses replicas_{directory_.get_path()};
  std::unique_ptr<JournalStore> store_ = replicas_.connect();
  std::unique_ptr<TaskTable> tasks_ = std::make_unique<TaskTable>();
  std::vector<Bytes> expected_;
  std::jthread relay_thread_;
};

TEST_F(CommitRelayTest, CommitsRecordsLargerThanTheMailbox) {
  const auto writer = open_writer("a");
  for (const std::size_t size : {0, 65'535, 65'536, 2 * 65'535, 200'000, 1}) append_records(*writer, 1, size);
  EXPECT_TRUE(read_stream("a") == expected_);
  writer->seal_stream();
  EXPECT_TRUE(open_writer("a")->is_sealed());
}

TEST_F(CommitRelayTest, RestartedWriterContinuesUntilAnotherFencesIt) {
  const auto first_writer = open_writer("a");
  append_records(*first_writer, 1);
  const auto restarted_writer = open_writer("a");
  EXPECT_EQ(restarted_writer->get_record_count(), 1);

  const auto direct_sink = store_->open_sink("a", StreamClass::kDependent);
  restarted_writer->append_record(Bytes{2});
  EXPECT_THROW(restarted_writer->wait_for_commit(), FencedError);
  EXPECT_EQ(read_stream("a"), expected_);
}

TEST_F(CommitRelayTest, CommitsWithoutTheFirstReplica) { expect_commits_without_replica(0); }
TEST_F(CommitRelayTest, CommitsWithoutTheSecondReplica) { expect_commits_without_replica(1); }
TEST_F(CommitRelayTest, CommitsWithoutTheThirdReplica) { expect_commits_without_replica(2); }

TEST_F(CommitRelayTest, ReportsTheReplicasThatPreventACommit) {
  const auto writer = open_writer("a");
  replicas_.wait_until_serving();
  std::set<Endpoint> expected;
  for (const int index : {0, 2}) {
    replicas_.pause_replica(index);
    expected.insert(replicas_.get_resolvers()[index]());
  }
  writer->append_record(Bytes{1});
  std::set<Endpoint> peers;
  for (Timestamp time = 0; peers != expected && time < 2000 * kSecond; time += kSecond) {
    sleep_for(10 * kMillisecond);
    peers.clear();
    for (const Wait& wait : sample_waits(time)) peers.insert(wait.peer);
  }
  EXPECT_EQ(peers, expected);
}

TEST_F(CommitRelayTest, WriterLosesAndRepeatsNoRecordWhenItsRelayIsReplaced) {
  const auto writer = open_writer("a");
  for (const std::size_t size : {0, 100, 100, 200'000}) {
    for (const Duration delay : {Duration{0}, kMillisecond}) {
      append_records(*writer, 1, size);
      writer->append_record(expected_.emplace_back(size, 7));
      sleep_for(delay);
      replace_relay();
    }
  }
  writer->seal_stream();
  EXPECT_TRUE(read_stream("a") == expected_);
}

TEST_F(CommitRelayTest, RecordThatOnlyTheLostRelayHasSentIsNotRepeated) {
  const auto writer = open_writer("a");
  append_records(*writer, 1);
  for (int index = 0; index < 3; ++index) replicas_.pause_replica(index);
  const std::uint64_t round_count = get_counter("journal_rounds");
  writer->append_record(expected_.emplace_back(10, 7));
  while (get_counter("journal_rounds") == round_count) sleep_for(kMillisecond);
  relay_thread_ = {};
  for (int index = 0; index < 3; ++index) replicas_.send_signal(index, SIGCONT);
  EXPECT_TRUE(store_->open_source("a", 1, ReadMode::kFollow)->read_record());
  replace_relay();
  EXPECT_EQ(writer->get_record_count(), 2);
  EXPECT_EQ(read_stream("a"), expected_);
}

TEST_F(CommitRelayTest, ReconnectingWriterDoesNotTakeAnotherRecordForItsOwn) {
  const auto writer = open_writer("a");
  replace_relay();
  append_records(*store_->open_sink("a", StreamClass::kDependent), 1);
  writer->append_record(Bytes{2});
  EXPECT_THROW(writer->wait_for_commit(), FencedError);
}

TEST_F(CommitRelayTest, InvalidRequestFencesOnlyItsWriter) {
  using namespace journal;
  const auto valid_writer = open_writer("valid");
  const FileDescriptor socket = connect_local(relay_name_);
  send_local_message(socket, encode_value(RelayHello(WriterHello{"invalid", 1})));
  const LocalMessage reply = receive_local_message(socket).value();
  for (const FileDescriptor& file : reply.descriptors) EXPECT_LT(ftruncate(file.get(), 0), 0);
  const SharedMapping mapping(reply.descriptors[0].get(), true);
  const SharedMapping doorbell(reply.descriptors[1].get(), true);
  RelayMailbox& mailbox = *mapping.get_data<RelayMailbox>();
  while (mailbox.request != RelayRequest::kNone) sleep_for(kMillisecond);
  mailbox.request = std::bit_cast<RelayRequest>(std::uint8_t{200});
  for (auto& bits : doorbell.get_data<RelayDoorbell>()->request_bits) bits = UINT64_MAX;
  eventfd_write(reply.descriptors[2].get(), 1);
  while (mailbox.request != RelayRequest::kNone) sleep_for(kMillisecond);
  EXPECT_EQ(mailbox.status.phase, StreamWriter::Phase::kFenced);
  doorbell.get_data<RelayDoorbell>()->quiet_progress = RelayDoorbell::kAwake;
  append_records(*valid_writer, 1);
  EXPECT_EQ(read_stream("invalid").size(), 0);
  EXPECT_EQ(read_stream("valid"), expected_);
}

TEST_F(CommitRelayTest, FollowerReadsFromAReplicaOnlyWhatTheTailLacks) {
  const auto follower = open_follower("a");
  append_records(*store_->open_sink("a", StreamClass::kDependent), 3);
  EXPECT_EQ(follow_expected_records(*follower), 0);
  const auto writer = open_writer("a");
  for (int count = 0; count < 6; ++count) {
    append_records(*writer, 5, 1000);
    EXPECT_EQ(follow_expected_records(*follower), 5);
  }
  // Each record gets an entry of its own, so that half of the tail holds a fixed number.
  for (int count = 0; count < 40; ++count) {
    append_records(*writer, 1, 1000);
    wait_for_tail("a", writer->get_record_count());
  }
  EXPECT_EQ(follow_expected_records(*follower), 7);
  append_records(*writer, 1, kTailSize);
  append_records(*writer, 2);
  wait_for_tail("a", writer->get_record_count());
  EXPECT_EQ(follow_expected_records(*follower), 2);
  writer->seal_stream();
  EXPECT_FALSE(follower->read_record());
  EXPECT_TRUE(follower->is_sealed());
}

TEST_F(CommitRelayTest, FollowerGetsNoRecordBeforeItsCommit) {
  const auto writer = open_writer("a");
  const auto follower = open_follower("a");
  for (const int index : {0, 1}) replicas_.pause_replica(index);
  writer->append_record(Bytes{1});
  auto has_record = std::async(std::launch::async, [&] { return follower->read_record().has_value(); });
  EXPECT_EQ(has_record.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  for (const int index : {0, 1}) replicas_.send_signal(index, SIGCONT);
  EXPECT_TRUE(has_record.get());
}

}  // namespace
}  // namespace lomond
