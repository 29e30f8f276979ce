#include "runtime/stream/committed_position.h"

#include <gtest/gtest.h>

#include "runtime/stream/session_reader.h"
#include "tests/support/memory_store.h"

namespace lomond {
namespace {

// Record n has the venue checkpoint of slice n, and every tenth a mark at time n.
void write_positions(MemoryStore& store, std::uint64_t record_count) {
  const auto sink = store.open_sink("sim/a", StreamClass::kDependent);
  sink->append_record(encode_session_header({}));
  for (std::uint64_t index = 1; index < record_count; ++index) {
    Bytes record;
    encode_session_entry(VenueCheckpoint{index}, record);
    if (index % 10 == 0) encode_session_entry(Mark{{.next_key = index << 16}}, record);
    sink->append_record(record);
  }
  sink->wait_for_commit();
}

TEST(CommittedPositionTest, IsThatOfTheLastEntries) {
  for (const std::uint64_t record_count : {1, 2, 11, 64, 65, 66, 129, 4'097, 20'000}) {
    MemoryStore store;
    write_positions(store, record_count);
    const CommittedPosition position = read_committed_position(store, "sim/a");
    EXPECT_EQ(position.venue_slice, record_count - 1);
    EXPECT_EQ(position.feed_time, static_cast<Timestamp>((record_count - 1) / 10 * 10));
  }
}

TEST(CommittedPositionTest, IsZeroForAMissingOrMalformedStream) {
  MemoryStore store;
  EXPECT_EQ(read_committed_position(store, "sim/a").venue_slice, 0U);
  write_positions(store, 100);
  const auto sink = store.open_sink("sim/a", StreamClass::kDependent);
  sink->append_record(Bytes{7});
  sink->wait_for_commit();
  EXPECT_EQ(read_committed_position(store, "sim/a").venue_slice, 0U);
}

}  // namespace
}  // namespace lomond
