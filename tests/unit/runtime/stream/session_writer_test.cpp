#include "runtime/stream/session_writer.h"

#include <gtest/gtest.h>

#include "tests/support/memory_store.h"

namespace lomond {
namespace {

class SessionWriterTest : public testing::Test {
 protected:
  std::vector<SessionEntry> read_committed_entries() {
    const auto source = store_.open_source("a", 0, ReadMode::kCommitted);
    SessionReader reader(*source);
    std::vector<SessionEntry> entries;
    while (const SessionEntry* entry = reader.read_entry()) entries.push_back(*entry);
    return entries;
  }

  MemoryStore store_;
  std::unique_ptr<RecordSink> sink_ = store_.open_sink("a", StreamClass::kDependent);
  SessionWriter writer_{*sink_};
};

TEST_F(SessionWriterTest, SavesOutputsInOneRecordWithTheDigestOfTheirCause) {
  const Output output{7, 20, SignalOutput{"spread", 1}};
  writer_.write_entry(output);
  EXPECT_EQ(sink_->get_record_count(), 0U);
  writer_.append_record(7, 0x1234'5678'9ABC);
  sink_->wait_for_commit();
  EXPECT_EQ(sink_->get_record_count(), 1U);
  const std::vector<SessionEntry> entries = read_committed_entries();
  ASSERT_EQ(entries.size(), 3U);
  EXPECT_EQ(std::get<Output>(entries[0]), output);
  EXPECT_TRUE(std::get<FrontierDigest>(entries[1]).matches_digest(0x1234'5678'9ABC));
  EXPECT_FALSE(std::get<FrontierDigest>(entries[1]).matches_digest(0x1234'5678'9ABD));
  EXPECT_EQ(std::get<Frontier>(entries[2]).input_count, 7U);
}

TEST_F(SessionWriterTest, SealCommitsThePendingEntriesAndTheHalt) {
  writer_.write_entry(ArrivalStamp{30});
  writer_.seal_session({.halt = Halt{HaltCause::kVenue, 4, "overfill"}, .profit = -5});
  EXPECT_TRUE(sink_->is_sealed());
  const std::vector<SessionEntry> entries = read_committed_entries();
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(std::get<ArrivalStamp>(entries[0]).time, 30);
  EXPECT_EQ(std::get<SessionEnd>(entries[1]).halt.value().reason, "overfill");
  EXPECT_EQ(std::get<SessionEnd>(entries[1]).profit, -5);
}

}  // namespace
}  // namespace lomond
