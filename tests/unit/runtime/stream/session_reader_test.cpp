#include "runtime/stream/session_reader.h"

#include <gtest/gtest.h>

#include "tests/support/memory_store.h"

namespace lomond {
namespace {

TEST(SessionReader, HeaderKeepsItsConfiguration) {
  const SessionHeader header{{.strategy = {.name = "a", .start_time = 5}, .clock = ClockMode::kWall}, true};
  const SessionHeader decoded = decode_session_header(encode_session_header(header));
  EXPECT_TRUE(decoded.config == header.config);
  EXPECT_TRUE(decoded.is_replay);
}

TEST(SessionReader, RefusesUnknownFormatVersions) {
  Bytes record = encode_session_header({});
  for (const std::uint8_t version : {0, 100}) {
    record[0] = version;
    EXPECT_THROW(decode_session_header(record), Error) << int{version};
  }
}

TEST(SessionReader, RefusesTruncatedAndUnknownEntries) {
  Bytes record;
  encode_session_entry(Output{300, kSecond, SignalOutput{"spread", 7}}, record);
  SessionEntry entry;
  for (std::size_t size = 0; size < record.size(); ++size) {
    Decoder decoder(ByteSpan(record).first(size));
    EXPECT_THROW(decode_session_entry(decoder, entry), Error) << "size=" << size;
  }
  record[0] = 100;
  Decoder decoder(record);
  EXPECT_THROW(decode_session_entry(decoder, entry), Error);
}

TEST(SessionReader, ReadsEntriesAcrossRecordsAndSkipsEmptyOnes) {
  const Output output{1, 20, TimerOutput{3, 40, 50}};
  const ReportInput report{{.type = ReportType::kFilled, .timestamp = 30, .token = 2, .shares = 5}, 9, 4, Symbol("A")};
  std::array<Bytes, 3> records;
  encode_session_entry(output, records[0]);
  encode_session_entry(Frontier{1}, records[0]);
  encode_session_entry(report, records[2]);
  MemoryStore store;
  const auto sink = store.open_sink("a", StreamClass::kDependent);
  for (const Bytes& record : records) sink->append_record(record);
  sink->wait_for_commit();

  const auto source = store.open_source("a", 0, ReadMode::kCommitted);
  SessionReader reader(*source);
  std::vector<SessionEntry> entries;
  while (const SessionEntry* entry = reader.read_entry()) entries.push_back(*entry);
  ASSERT_EQ(entries.size(), 3U);
  EXPECT_EQ(std::get<Output>(entries[0]), output);
  EXPECT_EQ(std::get<Frontier>(entries[1]).input_count, 1U);
  EXPECT_EQ(std::get<ReportInput>(entries[2]), report);
}

}  // namespace
}  // namespace lomond
