#include "parity/source/arrival_stamp_reader.h"

#include <gtest/gtest.h>

#include "tests/support/memory_store.h"

namespace lomond {
namespace {

TEST(ArrivalStampReader, StampsApplyUnlessTheyPrecedeTheirCauseOrAreMissing) {
  Bytes record;
  for (const SessionEntry& entry :
       std::vector<SessionEntry>{ArrivalStamp{500}, ArrivalStamp{500}, DeliveryStamp{900}, ReportInput{{}, 700}}) {
    encode_session_entry(entry, record);
  }
  MemoryStore store;
  const auto sink = store.open_sink("live/a", StreamClass::kDependent);
  sink->append_record(record);
  sink->seal_stream();

  ArrivalStampReader reader(store.open_source("live/a", 0, ReadMode::kCommitted));
  EXPECT_EQ(reader.read_arrival_time(100, kSecond), 500);
  EXPECT_EQ(reader.read_arrival_time(500, kSecond), 501);
  EXPECT_EQ(reader.read_arrival_time(500, 600), 901);
  EXPECT_EQ(reader.read_arrival_time(500, kSecond), kSecond);
}

}  // namespace
}  // namespace lomond
