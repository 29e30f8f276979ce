// The stores, on real processes, sockets and files.
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/clock.h"
#include "base/hash.h"
#include "journal/directory/directory_store.h"
#include "journal/directory/journal_directory.h"
#include "journal/journal_intervals.h"
#include "tests/support/memory_store.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {
namespace {

using enum ReadMode;
using enum StreamClass;
using Records = std::vector<Bytes>;
using Messages = std::vector<std::string>;

Records make_records(std::size_t record_count, std::size_t max_size, std::uint64_t seed = 1) {
  Random random(seed);
  Records records(record_count);
  for (Bytes& record : records) record.assign(random.draw_below(max_size + 1), random.draw_below(256));
  return records;
}

void commit_records(RecordSink& sink, std::span<const Bytes> records) {
  for (const Bytes& record : records) sink.append_record(record);
  sink.wait_for_commit();
}

void write_sealed_stream(JournalStore& store, const std::string& stream, StreamClass stream_class,
                         const Records& records) {
  const auto sink = store.open_sink(stream, stream_class);
  commit_records(*sink, records);
  sink->seal_stream();
}

void expect_stream(JournalStore& store, const std::string& stream, const Records& expected, bool is_sealed,
                   std::size_t first_index = 0) {
  SCOPED_TRACE(fmt::format("stream={} first_index={}", stream, first_index));
  const auto source = store.open_source(stream, first_index, kCommitted);
  for (std::size_t index = first_index; index < expected.size(); ++index) {
    const std::optional<ByteSpan> record = source->read_record();
    ASSERT_TRUE(record && to_text(*record) == to_text(expected[index])) << "index=" << index;
  }
  EXPECT_FALSE(source->read_record());
  EXPECT_EQ(source->is_sealed(), is_sealed);
}

// Reads until an Error, which must name the index of the first record that was not delivered.
void expect_lost_record(JournalStore& store, const std::string& stream, const Records& expected) {
  const auto source = store.open_source(stream, 0, kCommitted);
  std::size_t index = 0;
  try {
    for (; const auto record = source->read_record(); ++index) {
      ASSERT_TRUE(to_text(*record) == to_text(expected.at(index)));
    }
    ADD_FAILURE() << "the stream ended without an error at index=" << index;
  } catch (const Error& error) {
    EXPECT_TRUE(std::string(error.what())
                    .starts_with(fmt::format("stream {}: committed record {} has no intact copy", stream, index)))
        << error.what();
    EXPECT_GT(index, 0);
    EXPECT_LT(index, expected.size());
  }
}

void truncate_to_half(const Path& path) { std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2); }

void corrupt_middle_byte(const Path& path) {
  std::string content = read_file(path);
  content.at(content.size() / 2) ^= 1;
  replace_file(path, content);
}

void expect_store_contract(JournalStore& store) {
  expect_stream(store, "missing", {}, false);
  for (const auto& [stream, stream_class] : {std::pair{"live/a", kDependent}, {"feed/0", kBulk}}) {
    const Records records = make_records(1000, 600);
    const auto first_sink = store.open_sink(stream, stream_class);
    commit_records(*first_sink, std::span(records).first(400));
    expect_stream(store, stream, {records.begin(), records.begin() + 400}, false);

    const auto second_sink = store.open_sink(stream, stream_class);
    EXPECT_EQ(second_sink->get_record_count(), 400);
    EXPECT_THROW(first_sink->seal_stream(), FencedError);
    commit_records(*second_sink, std::span(records).subspan(400));
    second_sink->seal_stream();
    second_sink->seal_stream();
    EXPECT_THROW(second_sink->append_record({}), Error);

    EXPECT_TRUE(store.open_sink(stream, stream_class)->is_sealed());
    for (const std::size_t first_index : {0, 1, 555, 1000, 2000}) {
      expect_stream(store, stream, records, true, first_index);
    }
  }
  for (const std::size_t index : {0, 555, 999}) {
    EXPECT_EQ(store.read_records(Messages{"live/a", "feed/0"}, index), Records(2, make_records(1000, 600)[index]));
  }
  const Records batch = make_records(2000, 600);
  const auto batch_sink = store.open_sink("batch", kDependent);
  batch_sink->append_records({});
  batch_sink->append_records(std::vector<ByteSpan>(batch.begin(), batch.end()));
  batch_sink->seal_stream();
  expect_stream(store, "batch", batch, true);
  write_sealed_stream(store, "empty", kDependent, {});
  expect_stream(store, "empty", {}, true);
  write_sealed_stream(store, "empty_records", kDependent, Records(3));
  expect_stream(store, "empty_records", Records(3), true);
}

TEST(MemoryStoreTest, MeetsContract) {
  MemoryStore store;
  expect_store_contract(store);
}

TEST(FileFormatTest, MatchesDocumentedExample) {
  const TemporaryDirectory directory;
  write_sealed_stream(*create_local_journal(directory.get_path()), "s", kBulk, {{'h', 'i'}});
  std::string hexadecimal;
  for (const std::uint8_t byte : read_file(directory.get_path() / "local/segments")) {
    hexadecimal += fmt::format("{:02x}", byte);
  }
  EXPECT_TRUE(
      hexadecimal.ends_with("e4b10d28c4f5802a4c4d4a4c020000001a000000030000009b86e99e86995f74"
                            "017300000001010101010100019adda9bfbd97c0912a01020003026869"))
      << hexadecimal;
}

class LocalJournalTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  Path path_ = directory_.get_path();
  std::unique_ptr<JournalStore> store_ = create_local_journal(path_);
  Records records_ = make_records(1000, 600);
};

TEST_F(LocalJournalTest, MeetsContract) {
  expect_store_contract(*store_);
  const JournalVerification verification = verify_journal(path_);
  EXPECT_EQ(verification.errors, Messages{});
  EXPECT_EQ(verification.warnings, Messages{});
  EXPECT_EQ(verification.sealed_stream_count, 5);
  EXPECT_EQ(verification.record_count, 4003);
  EXPECT_THROW(store_->open_sink("a b", kBulk), Error);
  EXPECT_THROW(open_journal_directory(path_)->open_sink("a", kBulk), Error);
  EXPECT_THROW(open_journal_directory(path_ / "missing"), InputError);
}

TEST_F(LocalJournalTest, AcceptsConcurrentWriters) {
  std::vector<std::jthread> threads;
  for (const char* stream : {"a", "b", "c"}) {
    threads.emplace_back(
        [&, stream] { write_sealed_stream(*create_local_journal(path_), stream, kDependent, records_); });
  }
  threads.clear();
  for (const char* stream : {"a", "b", "c"}) expect_stream(*store_, stream, records_, true);
}

TEST_F(LocalJournalTest, StoresThatShareAScanReadWhileOthersRescan) {
  const auto open_store = share_journal_directory(path_);
  std::vector<std::jthread> threads;
  for (const char* prefix : {"a", "b", "c"}) {
    threads.emplace_back([&, prefix] {
      for (int index = 0; index < 3; ++index) {
        const std::string stream = prefix + std::to_string(index);
        expect_stream(*open_store(), stream, {}, false);
        write_sealed_stream(*create_local_journal(path_), stream, kDependent, records_);
        expect_stream(*open_store(), stream, records_, true);
      }
    });
  }
}

TEST_F(LocalJournalTest, SharedWriteOmitsTheBlockOfAFencedSink) {
  const auto fenced_sink = store_->open_sink("fenced", kBulk);
  const auto waiting_sink = store_->open_sink("waiting", kBulk);
  const Records full_block{Bytes(100'000, 'x')};
  commit_records(*fenced_sink, full_block);
  commit_records(*waiting_sink, full_block);
  create_local_journal(path_)->open_sink("fenced", kBulk);
  write_sealed_stream(*store_, "sealed", kBulk, records_);

  const auto reader = open_journal_directory(path_);
  expect_stream(*reader, "waiting", full_block, false);
  expect_stream(*reader, "fenced", {}, false);
  EXPECT_THROW(fenced_sink->seal_stream(), FencedError);
}

TEST_F(LocalJournalTest, ContinuesAfterInterruptedWrite) {
  write_sealed_stream(*store_, "a", kBulk, records_);
  truncate_to_half(path_ / "local/segments");
  const auto store = create_local_journal(path_);
  const auto sink = store->open_sink("a", kBulk);
  ASSERT_LT(sink->get_record_count(), records_.size());
  commit_records(*sink, std::span(records_).subspan(sink->get_record_count()));
  expect_stream(*store, "a", records_, false);
}

TEST_F(LocalJournalTest, ReportsCorruption) {
  write_sealed_stream(*store_, "a", kBulk, records_);
  corrupt_middle_byte(path_ / "local/segments");
  expect_lost_record(*open_journal_directory(path_), "a", records_);
  EXPECT_NE(verify_journal(path_).errors, Messages{});
}

class ReplicatedJournalTest : public testing::Test {
 protected:
  void wait_for_full_redundancy() {
    const Timestamp deadline = get_monotonic_time() + 60 * kSecond;
    while (!verify_journal(path_).warnings.empty() && get_monotonic_time() < deadline) sleep_for(20 * kMillisecond);
    const JournalVerification verification = verify_journal(path_);
    ASSERT_EQ(verification.warnings, Messages{}) << replicas_.reap_ended_replicas();
    ASSERT_EQ(verification.errors, Messages{});
  }

  void write_finished_journal() {
    write_sealed_stream(*store_, "a", kBulk, records_);
    wait_for_full_redundancy();
    replicas_.stop_all(SIGTERM);
  }

  TemporaryDirectory directory_;
  Path path_ = directory_.get_path();
  ReplicaProcesses replicas_{path_};
  std::unique_ptr<JournalStore> store_ = replicas_.connect();
  Records records_ = make_records(1000, 600);
};

TEST_F(ReplicatedJournalTest, MeetsContract) { expect_store_contract(*store_); }

TEST_F(ReplicatedJournalTest, OpenSinkWaitsUntilAQuorumIsFenced) {
  commit_records(*store_->open_sink("a", kDependent), records_);
  for (const int index : {0, 1}) replicas_.pause_replica(index);
  auto opening = std::async(std::launch::async, [this] { return store_->open_sink("a", kDependent); });
  EXPECT_EQ(opening.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  for (const int index : {0, 1}) replicas_.send_signal(index, SIGCONT);
  EXPECT_EQ(opening.get()->get_record_count(), records_.size());
}

// A publisher opens 256 sources for each slice of the feed.
TEST_F(ReplicatedJournalTest, ReadsFromALoneReplicaDoNotEachWaitForAQuorum) {
  write_sealed_stream(*store_, "a", kBulk, records_);
  ASSERT_NO_FATAL_FAILURE(wait_for_full_redundancy());
  for (const int index : {0, 1}) replicas_.pause_replica(index);
  const std::vector<std::string> streams(1000, "a");
  const Timestamp start_time = get_monotonic_time();
  EXPECT_EQ(replicas_.connect()->read_records(streams, 7).back(), records_[7]);
  EXPECT_LT(get_monotonic_time() - start_time, std::ssize(streams) * journal::kLinkedTakeoverTimeout / 2);
}

TEST_F(ReplicatedJournalTest, LaterOfTwoPendingSinksWins) {
  const auto first_sink = store_->start_opening_sink("a", kDependent);
  const auto second_sink = store_->start_opening_sink("a", kDependent);
  EXPECT_THROW(first_sink->seal_stream(), FencedError);
  commit_records(*second_sink, records_);
  expect_stream(*store_, "a", records_, false);
}

TEST_F(ReplicatedJournalTest, IgnoresAReplicaOfAnotherGroupAtAPeersEndpoint) {
  const ReplicaProcesses second_group(path_, 1);
  replicas_.wait_until_serving();
  second_group.wait_until_serving();
  replicas_.stop_replica(0, SIGKILL);
  JournalAddress address = replicas_.get_address();
  address.replicas[0][0] = second_group.get_resolvers()[0];
  address.replicas.push_back(second_group.get_resolvers());
  replicas_.set_resolver(1, second_group.get_resolvers()[1]);
  replicas_.start_replica(0);

  const auto store = connect_journal(address);
  const StreamGroups groups{2};
  for (int seed = 0; seed < 10; ++seed)
    write_sealed_stream(*store, std::to_string(seed), kDependent, make_records(5, 50, seed));
  for (journal::ReplicaGroup& group : journal::find_replica_groups(path_, {.groups = groups})) {
    journal::scan_group(group);
    for (const journal::ReplicaDirectory& replica : group) {
      for (const std::string& stream : replica.scanner.list_streams())
        EXPECT_EQ(groups.find_group(stream), replica.identity.group_index) << replica.path << " has stream " << stream;
    }
  }
  EXPECT_FALSE(std::filesystem::exists(path_ / "error"));
}

TEST_F(ReplicatedJournalTest, SpreadsStreamsOverGroups) {
  ReplicaProcesses second_group(path_, 1);
  const auto store =
      connect_journal({{replicas_.get_resolvers(), second_group.get_resolvers()}, ReplicaProcesses::kKey});
  for (int seed = 0; seed < 10; ++seed) {
    write_sealed_stream(*store, std::to_string(seed), kDependent, make_records(5, 50, seed));
  }
  const auto files = open_journal_directory(path_, {.groups = {2}});
  for (int seed = 0; seed < 10; ++seed) expect_stream(*files, std::to_string(seed), make_records(5, 50, seed), true);
  EXPECT_EQ(verify_journal(path_, {.groups = {2}}).sealed_stream_count, 10);

  replicas_.stop_all(SIGKILL);
  for (int index = 0; index < 3; ++index) std::filesystem::remove_all(replicas_.get_directory(index));
  const JournalVerification verification = verify_journal(path_, {.groups = {2}});
  EXPECT_EQ(verification.errors.size(), 1);
  EXPECT_GT(verification.stream_count, 0);
  EXPECT_LT(verification.stream_count, 10);
}

TEST_F(ReplicatedJournalTest, ClientThatConservesMemoryDisconnectsFromUnreadGroups) {
  ReplicaProcesses second_group(path_, 1);
  JournalAddress address{{replicas_.get_resolvers(), second_group.get_resolvers()}, ReplicaProcesses::kKey};
  std::array<std::string, 2> streams;  // By group.
  for (int number = 0; number < 10; ++number)
    streams.at(StreamGroups{2}.find_group(std::to_string(number))) = std::to_string(number);
  for (const std::string& stream : streams)
    write_sealed_stream(*connect_journal(address), stream, kDependent, records_);

  address.conserves_memory = true;
  const auto store = connect_journal(address);
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  expect_stream(*store, streams[0], records_, true);
  const auto one_group_count = count_descriptors();
  expect_stream(*store, streams[1], records_, true);
  EXPECT_EQ(count_descriptors(), one_group_count);
  const auto open_source = store->open_source(streams[1], 0, kFollow);
  expect_stream(*store, streams[0], records_, true);
  EXPECT_EQ(count_descriptors(), one_group_count + 3);
  for (const auto& record : records_) ASSERT_EQ(to_text(open_source->read_record().value()), to_text(record));
}

TEST_F(ReplicatedJournalTest, InterleavesManyStreams) {
  std::vector<std::unique_ptr<RecordSink>> sinks;
  std::vector<std::unique_ptr<RecordSource>> sources;
  for (int index = 0; index < 257; ++index) sources.push_back(store_->open_source(std::to_string(index), 0, kFollow));
  for (int index = 0; index < 257; ++index) sinks.push_back(store_->open_sink(std::to_string(index), kBulk));
  for (std::size_t slice = 0; slice < 5; ++slice) {
    for (std::size_t index = 0; index < sinks.size(); ++index) sinks[index]->append_record(records_[slice + index]);
    for (std::size_t index = 0; index < sinks.size(); ++index) {
      ASSERT_EQ(to_text(sources[index]->read_record().value()), to_text(records_[slice + index]));
    }
  }
  for (const auto& sink : sinks) sink->seal_stream();
  for (const auto& source : sources) EXPECT_TRUE(!source->read_record() && source->is_sealed());
}

TEST_F(ReplicatedJournalTest, FollowerSeesLastRecordOfIdleWriter) {
  const auto follower_store = replicas_.connect();
  const auto source = follower_store->open_source("a", 0, kFollow);
  const auto sink = store_->open_sink("a", kDependent);
  for (const Bytes& record : {Bytes(10, 1), Bytes(20 << 20, 2), Bytes(10, 3)}) {
    sink->append_record(record);
    EXPECT_TRUE(to_text(source->read_record().value()) == to_text(record));
  }
}

TEST_F(ReplicatedJournalTest, PausedReplicaStallsNobodyAndCatchesUpAfterWriterExits) {
  const Records records = make_records(200, 200'000);
  for (int index = 0; index < 3; ++index) {
    const std::string stream = std::to_string(index);
    // A replica that has copied this stream has the reports that its recovery needs from the paused one.
    write_sealed_stream(*store_, "ready/" + stream, kDependent, Records(1));
    ASSERT_NO_FATAL_FAILURE(wait_for_full_redundancy());
    replicas_.pause_replica(index);
    write_sealed_stream(*store_, stream, index == 0 ? kBulk : kDependent, records);
    expect_stream(*store_, stream, records, true);
    store_ = replicas_.connect();
    replicas_.send_signal(index, SIGCONT);
    ASSERT_NO_FATAL_FAILURE(wait_for_full_redundancy());
  }
}

TEST_F(ReplicatedJournalTest, SurvivesKillOfAllReplicasAndLossOfOneDisk) {
  const auto sink = store_->open_sink("a", kDependent);
  const auto files = open_journal_directory(path_);
  const Records prefix(records_.begin(), records_.begin() + 400);
  commit_records(*sink, prefix);
  expect_stream(*files, "a", prefix, false);
  replicas_.stop_all(SIGKILL);
  expect_stream(*open_journal_directory(path_), "a", prefix, false);
  std::filesystem::remove_all(replicas_.get_directory(1));
  replicas_.start_all();
  commit_records(*sink, std::span(records_).subspan(400));
  expect_stream(*store_, "a", records_, false);
  expect_stream(*files, "a", records_, false);
  wait_for_full_redundancy();
}

TEST_F(ReplicatedJournalTest, ToleratesAndRepairsOneDamagedReplica) {
  write_finished_journal();
  const Path directory = replicas_.get_directory(0);
  EXPECT_FALSE(std::filesystem::exists(directory / "wal-0"));
  const std::vector<std::function<void()>> faults = {
      [&] { truncate_to_half(directory / "segments"); }, [&] { corrupt_middle_byte(directory / "segments"); },
      [&] { corrupt_middle_byte(directory / "manifest"); }, [&] { std::filesystem::remove_all(directory); }};
  for (const auto& inject_fault : faults) {
    inject_fault();
    expect_stream(*open_journal_directory(path_), "a", records_, true);
    EXPECT_EQ(verify_journal(path_).errors, Messages{});
    EXPECT_NE(verify_journal(path_).warnings, Messages{});
    replicas_.start_all();
    expect_stream(*store_, "a", records_, true);
    wait_for_full_redundancy();
    replicas_.stop_all(SIGTERM);
  }
}

TEST_F(ReplicatedJournalTest, NamesLostRecordWhenAllReplicasAreTruncated) {
  write_finished_journal();
  for (int index = 0; index < 3; ++index) truncate_to_half(replicas_.get_directory(index) / "segments");
  expect_lost_record(*open_journal_directory(path_), "a", records_);
  EXPECT_NE(verify_journal(path_).errors, Messages{});
  replicas_.start_all();
  expect_lost_record(*store_, "a", records_);
  EXPECT_THROW(store_->open_sink("a", kBulk)->get_record_count(), Error);
  replicas_.stop_all(SIGTERM);
  expect_lost_record(*open_journal_directory(path_), "a", records_);
  EXPECT_NE(verify_journal(path_).errors, Messages{});
}

TEST_F(ReplicatedJournalTest, VerificationDetectsReplicaOfAnotherJournal) {
  write_finished_journal();
  const TemporaryDirectory other;
  write_sealed_stream(*create_local_journal(other.get_path()), "a", kBulk, make_records(1000, 600, 2));
  std::filesystem::remove_all(replicas_.get_directory(2));
  std::filesystem::rename(other.get_path() / "local", replicas_.get_directory(2));
  const Messages errors = verify_journal(path_).errors;
  ASSERT_EQ(errors.size(), 1);
  EXPECT_TRUE(errors[0].starts_with("stream a: the replicas disagree")) << errors[0];
}

TEST_F(ReplicatedJournalTest, FullDiskStopsReplicaAndNamesFile) {
  for (const auto& [file, stream_class] : {std::pair{"wal-0", kDependent}, {"segments", kBulk}}) {
    replicas_.stop_replica(0, SIGKILL);
    replicas_.start_replica(0, 128 << 10);
    write_sealed_stream(*store_, file, stream_class, records_);
    replicas_.wait_for_exit(0);
    const std::string message = read_file(path_ / "error");
    EXPECT_TRUE(message.starts_with("cannot write " + (replicas_.get_directory(0) / file).string())) << message;
    expect_stream(*store_, file, records_, true);
    replicas_.start_replica(0);
    wait_for_full_redundancy();
  }
}

}  // namespace
}  // namespace lomond
