// A stream that a relay has moved from group 0 to group 1 and back, through each kind of store.
#include <gtest/gtest.h>

#include <thread>

#include "io/network/server_key.h"
#include "journal/directory/directory_server.h"
#include "journal/directory/remote_directory_store.h"
#include "journal/relay/commit_relay.h"
#include "journal/relay/relayed_store.h"
#include "journal/stream_seal.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {
namespace {

class ChainTest : public testing::Test {
 protected:
  static constexpr char kStream[] = "live/quoter";

  ChainTest() {
    address_.is_local = [this](std::size_t replica_number) { return replica_number == 3 * local_group_; };
    relay_thread_ = std::jthread([this](const std::stop_token& token) {
      CommitRelay relay(acquire_relay_name(relayed_.relay_name), *tasks_, {.journal = address_});
      while (!token.stop_requested()) relay.run_once(kMillisecond);
    });
    writer_ = relayed_store_.open_sink(kStream, StreamClass::kDependent);
    for (const std::size_t group_index : {1, 0}) {
      append_record(*writer_);
      local_group_ = group_index;
      const Counter& move_count = get_counter("journal_stream_moves");
      for (const std::uint64_t initial_count = move_count; move_count == initial_count; sleep_for(5 * kMillisecond))
        append_record(*writer_);
    }
    append_record(*writer_);
  }

  void append_record(RecordSink& sink) {
    sink.append_record(expected_.emplace_back(encode_value(expected_.size())));
    sink.wait_for_commit();
    EXPECT_EQ(sink.get_record_count(), expected_.size());
  }

  void expect_records(JournalStore& store, ReadMode mode, bool is_sealed) {
    for (const std::size_t first_index : {std::size_t{0}, std::size_t{3}, expected_.size() - 1, expected_.size()}) {
      const auto source = store.open_source(kStream, first_index, mode);
      std::vector<Bytes> records(expected_.begin(), expected_.begin() + static_cast<std::ptrdiff_t>(first_index));
      while (const auto record = source->read_record()) records.emplace_back(record->begin(), record->end());
      EXPECT_EQ(records, expected_) << "first_index=" << first_index;
      EXPECT_EQ(source->is_sealed(), is_sealed);
    }
    EXPECT_EQ(is_stream_sealed(store, kStream), is_sealed);
  }

  void shut_down_replicas() {
    for (ReplicaProcesses& group : groups_) group.stop_all(SIGTERM);
  }

  TemporaryDirectory directory_;
  std::array<ReplicaProcesses, 2> groups_{ReplicaProcesses(directory_.get_path(), 0),
                                          ReplicaProcesses(directory_.get_path(), 1)};
  const JournalIdentity identity_{.groups = {2, {{"quoter", 0}}}};
  JournalAddress address_{
      {groups_[0].get_resolvers(), groups_[1].get_resolvers()}, ReplicaProcesses::kKey, identity_.groups.assignments};
  std::atomic<std::size_t> local_group_ = 0;
  std::unique_ptr<JournalStore> store_ = connect_journal(address_);
  std::unique_ptr<TaskTable> tasks_ = std::make_unique<TaskTable>();
  const RelayedStream relayed_{.relay_name = fmt::format("lomond-test-{:x}", hash_bytes(generate_key())),
                               .tasks = *tasks_,
                               .stream = kStream,
                               .has_steps = true};
  RelayedStore relayed_store_{*store_, relayed_};
  std::vector<Bytes> expected_;
  std::jthread relay_thread_;
  std::unique_ptr<RecordSink> writer_;
};

TEST_F(ChainTest, ClientsAndFollowersReadAllExtents) {
  expect_records(*store_, ReadMode::kCommitted, false);
  const std::array<std::string, 1> streams{kStream};
  for (std::size_t index = 0; index < expected_.size(); ++index)
    EXPECT_EQ(store_->read_records(streams, index), std::vector<Bytes>(1, expected_[index]));
  writer_->seal_stream();
  expect_records(*store_, ReadMode::kFollow, true);
  expect_records(relayed_store_, ReadMode::kFollowInBatches, true);
}

TEST_F(ChainTest, SuccessorFencesTheLastExtent) {
  const auto successor = store_->open_sink(kStream, StreamClass::kDependent);
  append_record(*successor);
  writer_->append_record(Bytes{1});
  EXPECT_THROW(writer_->wait_for_commit(), FencedError);
  expect_records(*store_, ReadMode::kCommitted, false);
}

TEST_F(ChainTest, FilesHoldOneStreamAndVerificationFindsAMissingExtent) {
  writer_->seal_stream();
  shut_down_replicas();
  expect_records(*open_journal_directory(directory_.get_path(), identity_), ReadMode::kCommitted, true);
  const JournalVerification result = verify_journal(directory_.get_path(), identity_);
  EXPECT_EQ(result.errors, std::vector<std::string>());
  EXPECT_EQ(std::tuple(result.stream_count, result.sealed_stream_count, result.record_count),
            std::tuple(1, 1, expected_.size()));

  for (int index = 0; index < 3; ++index) {
    std::filesystem::remove_all(groups_[1].get_directory(index));
    std::filesystem::create_directory(groups_[1].get_directory(index));
  }
  EXPECT_FALSE(is_stream_sealed(*open_journal_directory(directory_.get_path(), identity_), kStream));
  const std::vector<std::string> errors = verify_journal(directory_.get_path(), identity_).errors;
  EXPECT_TRUE(std::ranges::any_of(errors, [](const std::string& error) {
    return error.starts_with("stream live/quoter continues in live/quoter@");
  })) << testing::PrintToString(errors);
}

// The extent in group 1 remains, and links to one that group 0 has lost.
TEST_F(ChainTest, VerificationIgnoresTheLinksOfAnAttemptThatARebuildHasLost) {
  shut_down_replicas();
  for (int index = 0; index < 3; ++index) {
    std::filesystem::remove_all(groups_[0].get_directory(index));
    std::filesystem::create_directory(groups_[0].get_directory(index));
  }
  for (const std::string& error : verify_journal(directory_.get_path(), identity_).errors)
    EXPECT_EQ(error.find("continues in"), std::string::npos) << error;
}

TEST_F(ChainTest, ServersOfFilesHoldOneStream) {
  writer_->seal_stream();
  shut_down_replicas();
  std::array<DirectoryServerStatus, 6> statuses;
  std::vector<std::jthread> servers;
  for (int number = 0; number < 6; ++number) {
    FileDescriptor socket = listen_tcp({});
    statuses[number] = {get_local_endpoint(socket.get())};
    servers.emplace_back([this, number, socket = std::move(socket)](const std::stop_token& token) mutable {
      EventLoop loop;
      const DirectoryServer server(loop, std::move(socket),
                                   derive_server_key(ReplicaProcesses::kKey, ServerKind::kReplicaFiles, number),
                                   groups_[number / 3].get_directory(number % 3));
      while (!token.stop_requested()) loop.run_once(kMillisecond);
    });
  }
  RemoteDirectoryStore store(identity_.groups, ReplicaProcesses::kKey,
                             [&](std::size_t number) { return statuses[number]; });
  expect_records(store, ReadMode::kCommitted, true);
  EXPECT_EQ(store.list_streams("checkpoint/"), std::set<std::string>{kStream});
}

}  // namespace
}  // namespace lomond
