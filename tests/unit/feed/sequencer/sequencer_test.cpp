// From the tape into the journal, and back into slices.
#include "feed/sequencer/sequencer.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "feed/sequencer/feed_writer.h"
#include "feed/storage/book_restore.h"
#include "feed/storage/journal_slice_source.h"
#include "feed/storage/sequenced_tape_reader.h"
#include "protocol/itch.h"
#include "tests/support/memory_store.h"
#include "tests/unit/feed/test_tape.h"

namespace lomond {
namespace {

struct Crash {};

// Records which streams are used, and crashes before a chosen commit.
class ObservedStore final : public JournalStore {
 public:
  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    read_streams.insert(stream);
    return memory_.open_source(stream, first_index, mode);
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override {
    written_streams_.insert(stream);
    return std::make_unique<Sink>(memory_.open_sink(stream, stream_class), commits_before_crash);
  }

  std::vector<Bytes> read_records(std::span<const std::string> streams, std::uint64_t index) override {
    on_wait();
    return JournalStore::read_records(streams, index);
  }

  // Returns a digest of each stream's records and seal.
  std::map<std::string, std::uint64_t> hash_streams() {
    std::map<std::string, std::uint64_t> digests;
    for (const std::string& stream : written_streams_) {
      const auto source = memory_.open_source(stream, 0, ReadMode::kCommitted);
      while (const auto record = source->read_record()) digests[stream] = hash_bytes(*record, digests[stream]);
      digests[stream] += source->is_sealed();
    }
    return digests;
  }

  // Cuts a random third of the streams short. Returns whether there was any.
  bool truncate_streams(Random& random) {
    bool is_truncated = false;
    for (const std::string& stream : written_streams_) {
      if (random.draw_below(3) != 0) continue;
      memory_.truncate_stream(stream, random.draw_below(12));
      is_truncated = true;
    }
    return is_truncated;
  }

  int commits_before_crash = -1;
  std::set<std::string> read_streams;
  std::function<void()> on_wait = [] {};  // Where a replicated store would wait for a record.

 private:
  struct Sink final : RecordSink {
    Sink(std::unique_ptr<RecordSink> target, int& countdown) : target(std::move(target)), countdown(countdown) {}
    void append_record(ByteSpan record) override { target->append_record(record); }
    void wait_for_commit() override { countdown-- == 0 ? throw Crash() : target->wait_for_commit(); }
    void seal_stream() override { countdown-- == 0 ? throw Crash() : target->seal_stream(); }
    std::uint64_t get_record_count() const override { return target->get_record_count(); }
    bool is_sealed() const override { return target->is_sealed(); }

    std::unique_ptr<RecordSink> target;
    int& countdown;
  };

  MemoryStore memory_;
  std::set<std::string> written_streams_;
};

void sequence_tape(JournalStore& store, ByteSpan tape, SequencerConfig config) {
  const TapeFile file(tape);
  config.tape_path = file.get_path();
  run_sequencer(store, config);
}

Bytes read_sequenced_tape(JournalStore& store) {
  JournalChunkSource source(store, ReadMode::kCommitted);
  Bytes tape;
  while (const auto slice = read_sequenced_slice(source)) append_bytes(tape, *slice);
  return tape;
}

std::string get_input_error(JournalStore& store, ByteSpan tape, const SequencerConfig& config) {
  try {
    sequence_tape(store, tape, config);
  } catch (const InputError& error) {
    EXPECT_FALSE(store.open_sink(kManifestStream, StreamClass::kBulk)->is_sealed());
    return std::strchr(error.what(), ' ') + 1;
  }
  return "no error";
}

constexpr TapeKey make_key(Timestamp time, int ordinal = 0) { return static_cast<TapeKey>(time) << 16 | ordinal; }

Bytes make_events(const std::vector<TapeKey>& keys) {
  Bytes tape;
  for (const TapeKey key : keys) itch::append_system_event(tape, key, itch::kStartOfMessages);
  return tape;
}

// The sequenced form of a tape whose timestamps never decrease.
Bytes add_ordinals(Bytes tape) {
  std::map<Timestamp, int> counts;
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    const Timestamp time = message.get_timestamp();
    itch::set_key(&tape[message.get_bytes().data() - tape.data()], make_key(time, counts[time]++));
  }
  return tape;
}

TEST(SliceCutterTest, RaisesBackwardTimestampsAndNumbersTies) {
  const auto slices = cut_tape(make_events({make_key(5, 9), make_key(5), make_key(3), make_key(7), make_key(8)}),
                               {.slice_messages = 2, .end_time = 8});
  ASSERT_EQ(slices.size(), 2U);
  EXPECT_EQ((*slices[0].chunks)[0], make_events({make_key(5), make_key(5, 1)}));
  EXPECT_EQ((*slices[1].chunks)[0], make_events({make_key(5, 2), make_key(7)}));
  EXPECT_EQ(slices[1].manifest.raised_timestamp_count, 1U);
  EXPECT_EQ(slices[1].manifest.info.end_time, 8);
  EXPECT_EQ(make_catalog(slices, 1).find_slice(4), 0U);
  EXPECT_EQ(make_catalog(slices, 1).find_slice(5), std::nullopt);
  EXPECT_EQ(make_catalog(slices, 2).find_slice(kNever), 1U);
}

TEST(SliceCutterTest, CarriesAnOrdinalOverflowIntoTheTimestamp) {
  const SliceManifest manifest = cut_tape(make_events(std::vector(65'538, make_key(5))), {})[0].manifest;
  EXPECT_EQ(manifest.last_key, make_key(6, 1));
  EXPECT_EQ(manifest.raised_timestamp_count, 2U);
}

// At time 1 + 10 x index, the first partition_counts[index] instrument partitions have one message each.
Bytes make_bursts(const std::vector<Locate>& partition_counts) {
  Bytes tape;
  Timestamp time = 1;
  for (const Locate partition_count : partition_counts) {
    for (Locate locate = 1; locate <= partition_count; ++locate) {
      itch::append_stock_directory(tape, make_key(time), locate, Symbol(std::to_string(locate)));
    }
    time += 10;
  }
  return tape;
}

TEST(SliceCutterTest, LengthensOnlyBusyTicksAndOnlyWithinTheirSlice) {
  const Bytes tape = make_bursts({129, 128, 129, 1, 1, 1, 129, 1, 1, 1});
  std::vector<Timestamp> due_times;
  for (const TestSlice& slice :
       cut_tape(tape, {.slice_messages = 519, .tick_duration = 10, .tick_start_time = 10, .busy_tick_duration = 30})) {
    std::ranges::transform(slice.manifest.ticks, std::back_inserter(due_times), &TickInfo::due_time);
  }
  EXPECT_EQ(due_times, (std::vector<Timestamp>{10, 20, 50, 60, 80, 90, 100}));
}

TEST(SliceCutterTest, YieldsOneEmptySliceIfEndTimePrecedesTheTape) {
  const auto slices = cut_tape(make_events({make_key(5)}), {.end_time = 5, .tick_duration = 10});
  ASSERT_EQ(slices.size(), 1U);
  EXPECT_TRUE(slices[0].manifest.chunks.empty());
  EXPECT_TRUE(make_tick_manifest(slices[0].manifest, 0, 0).info.is_last);
}

TEST(SequencerTest, JournalsTheSameTapeForEverySliceSizeAndThreadCount) {
  const Bytes tape = generate_test_tape(30'000, 300);
  const Bytes expected = add_ordinals(tape);
  for (const std::uint32_t slice_messages : {7U, 10'000U, 1'000'000U}) {
    for (const std::size_t thread_count : {3, 4}) {
      MemoryStore store;
      sequence_tape(store, tape,
                    {.slice_messages = slice_messages, .checkpoint_slices = 2000, .thread_count = thread_count});
      EXPECT_TRUE(read_sequenced_tape(store) == expected) << slice_messages;
    }
  }
}

TEST(SequencerTest, JournalsRealTapes) {
  const char* directory = std::getenv("LOMOND_REAL_TAPES");
  if (directory == nullptr) GTEST_SKIP() << "LOMOND_REAL_TAPES is not set";
  for (const char* name : {"nasdaq_20191230_midday.itch.gz", "nasdaq_20191230_premarket.itch.gz"}) {
    Bytes tape;
    TapeReader reader(Path(directory) / name);
    while (const auto block = reader.read_block()) append_bytes(tape, block->bytes);
    MemoryStore store;
    run_sequencer(store, {.tape_path = Path(directory) / name, .slice_messages = 20'000, .checkpoint_slices = 2});
    EXPECT_TRUE(read_sequenced_tape(store) == add_ordinals(tape)) << name;
  }
}

void check_crash_at_every_commit(std::uint64_t message_count, std::size_t max_batch_slices) {
  const Bytes tape = generate_test_tape(message_count, 3);
  const TapeFile file(tape);
  const SequencerConfig config{.tape_path = file.get_path(),
                               .slice_messages = 100,
                               .checkpoint_slices = 3,
                               .tick_duration = kSecond,
                               .max_batch_slices = max_batch_slices};
  ObservedStore expected_store;
  run_sequencer(expected_store, config);
  const Bytes expected_tape = add_ordinals(tape);
  for (int commit_count = 0; commit_count < -1 - expected_store.commits_before_crash; ++commit_count) {
    ObservedStore store;
    store.commits_before_crash = commit_count;
    ASSERT_THROW(run_sequencer(store, config), Crash);
    EXPECT_TRUE(to_text(expected_tape).starts_with(to_text(read_sequenced_tape(store)))) << commit_count;
    run_sequencer(store, config);
    EXPECT_EQ(store.hash_streams(), expected_store.hash_streams()) << commit_count;
  }
}

TEST(SequencerTest, ResumesWithIdenticalBytesAfterACrashAtEveryCommit) { check_crash_at_every_commit(1000, 1); }

TEST(SequencerTest, ResumesWithIdenticalBytesAfterACrashInAnyBatch) { check_crash_at_every_commit(1700, 3); }

TEST(SequencerTest, RestoresTheLostEndsOfAnyStreams) {
  const TapeFile file(generate_test_tape(1000, 3));
  const SequencerConfig config{.tape_path = file.get_path(), .slice_messages = 100, .checkpoint_slices = 3};
  ObservedStore store;
  run_sequencer(store, config);
  const auto expected_digests = store.hash_streams();
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    const bool is_truncated = store.truncate_streams(random);
    ASSERT_NE(check_feed_seals(store, ReadMode::kCommitted), is_truncated) << "seed=" << seed;
    run_sequencer(store, config);
    ASSERT_EQ(store.hash_streams(), expected_digests) << "seed=" << seed;
  }
}

TEST(SequencerTest, ReadersWaitUntilItHasRestoredWhatTheyNeed) {
  const TapeFile file(generate_test_tape(1000, 3));
  const SequencerConfig config{.tape_path = file.get_path(), .slice_messages = 100, .checkpoint_slices = 3};
  ObservedStore store;
  run_sequencer(store, config);
  const auto restore_slice = [&] {
    constexpr SliceIndex kSliceIndex = 8;
    ChunkArray messages;
    restore_books(store, read_catalog(store, ReadMode::kCommitted, kSliceIndex), kSliceIndex, PartitionSet().set(), 1,
                  [&](PartitionId partition, ByteSpan chunk) { append_bytes(messages[partition], chunk); });
    return messages;
  };
  const ChunkArray expected_messages = restore_slice();
  int wait_count = 0;
  store.on_wait = [&] {
    ++wait_count;
    run_sequencer(store, config);
  };
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    store.truncate_streams(random);
    ASSERT_EQ(restore_slice(), expected_messages) << "seed=" << seed;
    run_sequencer(store, config);
  }
  EXPECT_GT(wait_count, 10);
}

TEST(SequencerTest, ResumesWithAnotherCompression) {
  const Bytes tape = generate_test_tape(1000, 3);
  const TapeFile file(tape);
  for (int commit_count = 0; commit_count < 20; ++commit_count) {
    SequencerConfig config{.tape_path = file.get_path(), .slice_messages = 100, .checkpoint_slices = 1};
    ObservedStore store;
    store.commits_before_crash = commit_count;
    ASSERT_THROW(run_sequencer(store, config), Crash);
    config.compression = ChunkCompression::kNone;
    run_sequencer(store, config);
    EXPECT_TRUE(read_sequenced_tape(store) == add_ordinals(tape)) << commit_count;
  }
}

TEST(SequencerTest, ResumesAFeedWithOtherTickBoundaries) {
  const Bytes tape = make_bursts({200, 200, 200, 200});
  MemoryStore store;
  SequencerConfig config{.slice_messages = 400, .tick_duration = 10};
  config.wait_for_window = [](SliceIndex index) { index == 1 ? throw Crash() : void(); };
  ASSERT_THROW(sequence_tape(store, tape, config), Crash);
  sequence_tape(store, tape, {.slice_messages = 400, .tick_duration = 10, .busy_tick_duration = 40});
  EXPECT_TRUE(read_sequenced_tape(store) == add_ordinals(tape));
}

TEST(SequencerTest, EndsASliceWhenAChunkReachesItsMaximumSize) {
  const Bytes tape = make_events({make_key(1), make_key(2), make_key(3), make_key(4), make_key(5)});
  MemoryStore store;
  sequence_tape(store, tape, {.max_chunk_size = 28});
  EXPECT_TRUE(read_catalog(store, ReadMode::kCommitted, 3).is_complete());
  EXPECT_EQ(read_sequenced_tape(store), tape);
}

TEST(SequencerTest, ResumesFromACopyOfTheTapeButNotFromAChangedOne) {
  const Bytes tape = make_events({make_key(1), make_key(3), make_key(5), make_key(7)});
  MemoryStore store;
  SequencerConfig config{.slice_messages = 1, .checkpoint_slices = 1};
  config.wait_for_window = [](SliceIndex index) { index == 3 ? throw Crash() : void(); };
  ASSERT_THROW(sequence_tape(store, tape, config), Crash);
  config.wait_for_window = {};
  EXPECT_TRUE(get_input_error(store, make_events({make_key(2), make_key(3), make_key(5), make_key(7)}), config)
                  .starts_with("slice 0 differs from the journal"));
  sequence_tape(store, tape, config);
  EXPECT_EQ(read_sequenced_tape(store), tape);
}

TEST(SequencerTest, NamesTheFirstFaultOfABadTape) {
  Bytes prefix;
  for (const Locate locate : {1, 2})
    itch::append_stock_directory(prefix, make_key(1), locate, Symbol(std::to_string(locate)));
  std::vector<Bytes> tapes(4, prefix);
  itch::append_order_delete(tapes[0], make_key(2), 2, 77);
  itch::append_order_delete(tapes[0], make_key(2), 1, 78);
  itch::append_add_order(tapes[1], make_key(2), 3, 77, Side::kBuy, 100, Symbol("3"), 100);
  itch::append_system_event(tapes[2], kMaxTapeKey, itch::kEndOfMessages);
  tapes[3].push_back(0);
  for (const Bytes& tape : tapes) {
    for (const std::size_t thread_count : {2, 4}) {
      MemoryStore store;
      const std::string error = get_input_error(store, tape, {.thread_count = thread_count});
      EXPECT_TRUE(error.starts_with("byte offset 82, message index 2: ")) << error;
    }
  }
}

TEST(JournalSliceSourceTest, RejectsAChunkThatDiffersFromItsManifest) {
  MemoryStore store;
  const auto manifest_sink = store.open_sink(kManifestStream, StreamClass::kBulk);
  const auto chunk_sink = store.open_sink(get_chunk_stream(0), StreamClass::kBulk);
  for (const TestSlice& slice : cut_tape(make_events({make_key(1), make_key(2)}), {.slice_messages = 1})) {
    manifest_sink->append_record(encode_manifest(slice.manifest));
    chunk_sink->append_record(encode_chunk(make_events({make_key(2)}), ChunkCompression::kNone));
  }
  manifest_sink->seal_stream();
  chunk_sink->seal_stream();
  JournalSliceSource source(store, ReadMode::kCommitted, {}, false);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_THROW(source.get_slice(0), Error);
}

TEST(JournalSliceSourceTest, JoinsAPartitionWhenASelectedSymbolIsListed) {
  // Locates 1, 256 and 511 share partition 1. Locate 256 repeats a symbol.
  Bytes tape;
  const auto add_order = [&](Locate locate, std::uint64_t reference) {
    itch::append_add_order(tape, make_key(1), locate, reference, Side::kBuy, 100, Symbol(locate == 511 ? "NEW" : "OLD"),
                           500);
  };
  itch::append_stock_directory(tape, make_key(1), 1, Symbol("OLD"));
  itch::append_stock_directory(tape, make_key(1), 256, Symbol("OLD"));
  itch::append_stock_directory(tape, make_key(1), 2, Symbol("OTHER"));
  add_order(1, 1);
  add_order(256, 2);
  itch::append_stock_directory(tape, make_key(1), 1, Symbol("NEW"));
  itch::append_stock_directory(tape, make_key(1), 511, Symbol("NEW"));
  itch::append_order_delete(tape, make_key(1), 1, 1);
  itch::append_order_delete(tape, make_key(1), 256, 2);
  add_order(511, 3);
  ObservedStore store;
  sequence_tape(store, tape, {.slice_messages = 5});

  JournalSliceSource source(store, ReadMode::kCommitted, {.symbols = {Symbol("NEW")}}, true);
  source.get_slice(0);
  EXPECT_EQ(store.read_streams, std::set<std::string>{kManifestStream});
  const SliceView& slice = source.get_slice(1);
  EXPECT_EQ(store.read_streams, (std::set<std::string>{kManifestStream, get_chunk_stream(1)}));
  ASSERT_EQ(slice.listings.size(), 3U);
  EXPECT_EQ(slice.listings[2].locate, 511);
  const auto events = get_instrument_events(slice.partitions[1], 511);
  ASSERT_EQ(events.size(), 2U);
  EXPECT_EQ(events[1].bid_quantity, 100U);
}

TEST(JournalSliceSourceTest, GivesTheSameEventsAndSnapshotsFromEveryStart) {
  MemoryStore store;
  sequence_tape(store, generate_test_tape(3000, 4), {.slice_messages = 40, .checkpoint_slices = 4});
  const SymbolSelection selection{.symbols = {Symbol("S0001"), Symbol("S0004")}};
  JournalSliceSource complete_source(store, ReadMode::kCommitted, selection, true);
  JournalSliceSource snapshot_source(store, ReadMode::kCommitted, selection, false);
  std::size_t event_count = 0;
  for (SliceIndex index = 0; index <= complete_source.find_slice(kNever); ++index) {
    const SliceView& expected = complete_source.get_slice(index);
    JournalSliceSource late_source(store, ReadMode::kFollow, selection, false);
    late_source.release_slices(index);
    const Timestamp time = expected.info.end_time - kMillisecond;
    const SliceView& snapshot_slice = complete_source.get_slice(snapshot_source.find_slice(time));
    for (const Listing& listing : expected.listings) {
      const PartitionId partition = get_partition(listing.locate);
      const auto events = get_instrument_events(late_source.get_slice(index).partitions[partition], listing.locate);
      EXPECT_TRUE(std::ranges::equal(events, get_instrument_events(expected.partitions[partition], listing.locate)));
      event_count += events.size();
      if (const ByteSpan image = snapshot_slice.partitions[partition]; !image.empty()) {
        EXPECT_EQ(snapshot_source.fetch_snapshot(partition, time), write_snapshot_at(image, time)) << index;
      }
    }
  }
  EXPECT_GT(event_count, 500U);
}

}  // namespace
}  // namespace lomond
