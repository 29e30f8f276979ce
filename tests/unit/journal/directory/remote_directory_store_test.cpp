#include "journal/directory/remote_directory_store.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/network/server_key.h"
#include "journal/directory/directory_server.h"
#include "journal/directory/directory_store.h"
#include "journal/directory/replica_markers.h"
#include "journal/storage/file_disk.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {
namespace {

using namespace journal;

// Replica 0 stops halfway through the streams "sealed" and "open". A server that a test does not start stays pending
// forever, so a reader that waits for it hangs the test.
class RemoteDirectoryStoreTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordCount = 40;

  RemoteDirectoryStoreTest() {
    const auto writer = replicas.connect();
    const std::array sinks{writer->open_sink("sealed", StreamClass::kBulk),
                           writer->open_sink("open", StreamClass::kDependent)};
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      if (index == kRecordCount / 2) replicas.stop_replica(0, SIGKILL);
      for (const auto& sink : sinks) {
        sink->append_record(make_record(index));
        sink->wait_for_commit();
      }
    }
    sinks[0]->seal_stream();
  }

  static Bytes make_record(std::size_t index) {
    Bytes record(100'000, static_cast<std::uint8_t>(index));
    return record;
  }

  // Replica 2 learns of commits by gossip, so the group restarts until its manifest proves the seal.
  void shut_down_replicas() {
    const Path stale_copy = directory.get_path() / "stale";
    std::filesystem::copy(replicas.get_directory(0), stale_copy);
    ReplicaDirectory replica{replicas.get_directory(2), DiskScanner(PayloadVerification::kAfterManifest)};
    for (;;) {
      replicas.stop_all(SIGTERM);
      replica.scan_files();
      if (replica.load_stream("sealed").state.is_seal_committed()) break;
      replicas.start_all();
      replicas.connect()->open_source("sealed", kRecordCount, ReadMode::kFollow)->read_record();
    }
    std::filesystem::remove_all(replicas.get_directory(0));
    std::filesystem::rename(stale_copy, replicas.get_directory(0));
  }

  void start_server(int index) {
    FileDescriptor socket = listen_tcp({});
    statuses[index] = {get_local_endpoint(socket.get())};
    servers[index] = std::jthread([this, index, socket = std::move(socket)](const std::stop_token& stop_token) mutable {
      EventLoop loop;
      DirectoryServer server(loop, std::move(socket),
                             derive_server_key(ReplicaProcesses::kKey, ServerKind::kReplicaFiles, index),
                             replicas.get_directory(index));
      while (!stop_token.stop_requested()) loop.run_once(kMillisecond);
    });
  }

  static void expect_records(RecordSource& source, std::size_t first_index, bool is_sealed) {
    for (std::size_t index = first_index; index < kRecordCount; ++index) {
      const auto record = source.read_record();
      ASSERT_TRUE(record && to_text(*record) == to_text(make_record(index))) << "index=" << index;
    }
    EXPECT_FALSE(source.read_record());
    EXPECT_EQ(source.is_sealed(), is_sealed);
  }

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::size_t first_index = 0) {
    return store.open_source(stream, first_index, ReadMode::kCommitted);
  }

  TemporaryDirectory directory;
  ReplicaProcesses replicas{directory.get_path()};
  std::array<DirectoryServerStatus, 3> statuses;
  std::array<std::jthread, 3> servers;
  RemoteDirectoryStore store{StreamGroups{}, ReplicaProcesses::kKey,
                             [this](std::size_t index) { return statuses[index]; }};
};

TEST_F(RemoteDirectoryStoreTest, WaitsForOneCopyOfASealedStreamAndTwoOfAnyOther) {
  shut_down_replicas();
  start_server(2);
  expect_records(*open_source("sealed", 3), 3, true);
  start_server(1);
  expect_records(*open_source("open"), 0, false);
  EXPECT_FALSE(open_source("absent")->read_record());
  EXPECT_EQ(store.list_streams("op"), std::set<std::string>{"sealed"});
}

TEST_F(RemoteDirectoryStoreTest, ContinuesOnAnotherCopyWhenAServerFallsSilent) {
  shut_down_replicas();
  start_server(2);
  const auto source = open_source("sealed");
  source->read_record();
  start_server(0);
  start_server(1);
  servers[2] = {};
  expect_records(*source, 1, true);
}

TEST_F(RemoteDirectoryStoreTest, SourcesThatPrefetchInterleaveAndSurviveTheirServer) {
  shut_down_replicas();
  start_server(2);
  std::array sources{open_source("sealed"), open_source("sealed", 1), open_source("sealed")};
  for (std::size_t index = 0; index < kRecordCount / 2; ++index) {
    for (const std::size_t offset : {0, 1})
      ASSERT_EQ(to_text(sources[offset]->read_record().value()), to_text(make_record(index + offset)));
    if (index < 5) sources[2]->read_record();
    if (index == 5) sources[2].reset();
  }
  start_server(1);
  servers[2] = {};
  for (const std::size_t offset : {0, 1}) expect_records(*sources[offset], kRecordCount / 2 + offset, true);
}

TEST_F(RemoteDirectoryStoreTest, VerificationAtTheServerNeedsAnIntactCopy) {
  shut_down_replicas();
  const Path segment_file = FileDisk(replicas.get_directory(2)).get_path(kSegmentFile);
  std::string content = read_file(segment_file);
  content.at(content.find(to_text(make_record(kRecordCount / 2))) + 100) ^= 1;  // Only "sealed" is not compressed.
  replace_file(segment_file, content);
  statuses.fill({.failure = "it does not answer"});
  start_server(2);
  const auto source = open_source("sealed");
  EXPECT_THROW(source->verify_remaining_records(), Error);
  start_server(1);
  source->verify_remaining_records();
  EXPECT_FALSE(source->read_record());
  EXPECT_TRUE(source->is_sealed());
}

TEST_F(RemoteDirectoryStoreTest, RefusesAStaleCopyAloneAndProvesCommitsFromTheLogsOfKilledReplicas) {
  replicas.stop_all(SIGKILL);
  statuses.fill({.failure = "it does not answer"});
  start_server(0);
  EXPECT_THROW(open_source("sealed"), Error);
  start_server(1);
  start_server(2);
  expect_records(*open_source("sealed"), 0, true);
  expect_records(*open_source("open"), 0, false);
}

TEST_F(RemoteDirectoryStoreTest, TwoRestoredBackupsDoNotHideTheCompleteCopy) {
  replicas.stop_all(SIGTERM);
  replicas.start_all();
  replicas.connect()->open_sink("open", StreamClass::kDependent);
  replicas.stop_all(SIGTERM);
  const Path backup = directory.get_path() / "backup";
  std::filesystem::copy(replicas.get_directory(1), backup);
  replicas.start_all();
  replicas.connect()->open_sink("open", StreamClass::kDependent)->seal_stream();
  replicas.stop_all(SIGTERM);
  bool has_complete_copy = false;
  for (const int index : {0, 1, 2}) {
    ReplicaDirectory replica{replicas.get_directory(index), DiskScanner(PayloadVerification::kAfterManifest)};
    replica.scan_files();
    if (!replica.load_stream("open").state.is_sealed() || std::exchange(has_complete_copy, true)) {
      std::filesystem::remove_all(replica.path);
      std::filesystem::copy(backup, replica.path);
    }
    start_server(index);
  }
  // Each store asks a random replica first.
  for (int store_count = 0; store_count < 30; ++store_count) {
    RemoteDirectoryStore reader(StreamGroups{}, ReplicaProcesses::kKey,
                                [this](std::size_t index) { return statuses[index]; });
    EXPECT_TRUE(reader.open_source("open", 0, ReadMode::kCommitted)->is_sealed());
  }
}

TEST_F(RemoteDirectoryStoreTest, EndOfAnUnsealedStreamNeedsThreeCurrentAndRecoveredReplicasAfterACrash) {
  replicas.stop_all(SIGKILL);
  statuses[0] = {.failure = "it does not answer"};
  for (const int index : {1, 2}) start_server(index);
  EXPECT_FALSE(open_source("open")->is_end_proven());
  start_server(0);
  EXPECT_TRUE(open_source("open")->is_end_proven());
  {
    const FileDescriptor running_marker = mark_replica_running(replicas.get_directory(1));
    EXPECT_FALSE(open_source("open")->is_end_proven());
  }
  mark_replica_unrecovered(replicas.get_directory(1));
  EXPECT_FALSE(open_source("open")->is_end_proven());
  mark_replica_recovered(replicas.get_directory(1));
  EXPECT_TRUE(open_source("open")->is_end_proven());
  statuses[1].is_current = false;
  EXPECT_FALSE(open_source("open")->is_end_proven());
  EXPECT_TRUE(open_source("sealed")->is_end_proven());
}

TEST_F(RemoteDirectoryStoreTest, EndOfAnUnsealedStreamNeedsTwoReplicasOfOneOrderlyStop) {
  replicas.stop_all(SIGTERM);
  statuses[0] = {.failure = "it does not answer"};
  for (const int index : {1, 2}) {
    mark_replica_shut_down(replicas.get_directory(index), {1, 1, 1});
    start_server(index);
  }
  EXPECT_TRUE(open_source("open")->is_end_proven());
  mark_replica_shut_down(replicas.get_directory(1), {2, 2, 2});
  start_server(1);
  EXPECT_FALSE(open_source("open")->is_end_proven());
}

TEST_F(RemoteDirectoryStoreTest, LocalAndRemoteReadersSkipUnreadableDirectories) {
  shut_down_replicas();
  for (const int index : {0, 1}) std::filesystem::remove_all(replicas.get_directory(index));
  replace_file(replicas.get_directory(0), "not a directory");
  std::filesystem::create_directories(replicas.get_directory(1) / "manifest");
  for (const int index : {0, 1, 2}) start_server(index);
  expect_records(*open_source("sealed"), 0, true);
  const auto local_store = open_journal_directory(directory.get_path());
  expect_records(*local_store->open_source("sealed", 0, ReadMode::kCommitted), 0, true);
  const JournalVerification verification = verify_journal(directory.get_path());
  EXPECT_EQ(verification.replica_count, 1U);
  EXPECT_TRUE(verification.errors.empty());
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "Not a directory", verification.warnings.at(0));
}

}  // namespace
}  // namespace lomond
