#include <gtest/gtest.h>

#include "feed/sequencer/feed_writer.h"
#include "feed/sequencer/sequencer.h"
#include "feed/sequencer/slice_cutter.h"
#include "io/temporary_directory.h"
#include "parity/report/limit_breach.h"
#include "parity/verify/verification.h"
#include "protocol/itch.h"
#include "tape/generator/tape_generator.h"
#include "test_run.h"

namespace lomond::test {
namespace {

// Journals a tape without validating it, as earlier backtests did. Its last delete in S0001 names an unknown order.
void write_inconsistent_feed(JournalStore& store) {
  Bytes tape;
  generate_tape({6'000, 2, 1}, TapeCompression::kNone, 1, [&](ByteSpan bytes) { append_bytes(tape, bytes); });
  Locate locate = 0;
  std::size_t delete_offset = 0;
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    if (message.get_type() == 'R' && to_text(message.get_bytes()).find("S0001") != std::string_view::npos)
      locate = message.get_stock_locate();
    if (message.get_type() == 'D' && message.get_stock_locate() == locate)
      delete_offset = message.get_bytes().data() - tape.data();
  }
  constexpr std::size_t kReferenceOffset = 11;
  tape[delete_offset + kReferenceOffset] = 0x7F;
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / "tape", to_text(tape));
  SliceCutter cutter({directory.get_path() / "tape", 700});
  FeedWriter writer(store);
  Catalog catalog;
  while (!catalog.is_complete()) {
    const CutSlice slice = cutter.cut_slice();
    EncodedSlice encoded{slice.manifest};
    for (const ChunkInfo& chunk : slice.manifest.chunks)
      encoded.chunk_records[chunk.partition] = encode_chunk(slice.chunks[chunk.partition]);
    ASSERT_TRUE(writer.write_slice(encoded));
    catalog.add_manifest(slice.manifest);
  }
  writer.seal_feed(catalog);
}

TEST(DamagedRun, VerifiesASessionBesideOneThatHaltedBeforeAnInconsistentMessage) {
  const TestTape tape(write_inconsistent_feed);
  TestRun run(tape);
  const auto make_config = [](const char* symbol) {
    return SessionConfig{.strategy = {.name = kStrategyName, .symbols = {.symbols = {Symbol(symbol)}}}};
  };
  ASSERT_TRUE(run.run_path("recheck", make_config("S0001"), {Defect::kException, 5}).end.halt);
  run.run_path("live", make_config("S0002"));
  const Verification verification = verify_run(run.get_reader());
  EXPECT_EQ(verification.session_count, 2U);
  for (const VerificationMessage& message : verification.messages)
    EXPECT_EQ(message.severity, VerificationMessage::Severity::kNote) << message.text;
}

TEST(DamagedRun, KeepsTheBreachOfAClientWhoseArrivalStampIsUnreadable) {
  const TestTape tape(1, 2'000, 700);
  TestRun run(tape);
  run.run_path("live", {.strategy = {.name = kStrategyName, .symbols = {.is_all = true}}, .clock = ClockMode::kWall});
  DivergenceLimits limits;
  limits.max_peak_open_orders = 0;
  SessionScan session = scan_session(run.get_reader(), "live", kStrategyName, &limits);
  session.coverage.is_replayable = false;
  run.damage_journal({Defect::kCorruptedJournal, 1});
  session.run = &run.get_reader();
  LimitResults results;
  results.add_session(session, limits);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "max_peak_open_orders = 0 after ", results.breaches.at(0).description);
}

TEST(RunReader, ReadsTheTapeHashOnce) {
  struct CountingStore final : JournalStore {
    CountingStore(JournalStore& feed, int& count) : store(feed), open_count(count) {}

    std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t index, ReadMode mode) override {
      ++open_count;
      return store.open_source(stream, index, mode);
    }
    std::unique_ptr<RecordSink> open_sink(const std::string& /*stream*/, StreamClass /*stream_class*/) override {
      return nullptr;
    }

    JournalStore& store;
    int& open_count;
  };
  const TestTape tape(1, 2'000, 700);
  int open_count = 0;
  const RunReader run({}, {}, [&] { return std::make_unique<CountingStore>(tape.feed, open_count); });
  for (int index = 0; index < 2; ++index) EXPECT_EQ(run.read_tape_hash(), read_journalled_tape_hash(tape.feed).value());
  EXPECT_EQ(open_count, 1);
}

}  // namespace
}  // namespace lomond::test
