#include "runtime/stream/staged_record.h"

#include <gtest/gtest.h>

#include <memory>

#include "base/hash.h"

namespace lomond {
namespace {

void append_random_bytes(Bytes& bytes, std::size_t count, Random& random) {
  for (; count > 0; --count) bytes.push_back(static_cast<std::uint8_t>(random.draw_bits()));
}

TEST(StagedRecordTest, ReturnsTheLastVersionOfOnlyTheOpenRecord) {
  const auto staged_record = std::make_unique<StagedRecord>();
  EXPECT_TRUE(staged_record->find_record(1).empty());
  Random random(1);
  for (std::uint64_t record_index = 1; record_index < 20; ++record_index) {
    StagedRecord::Progress progress;
    Bytes record;
    for (std::uint64_t version_count = 1 + random.draw_below(20); version_count > 0; --version_count) {
      append_random_bytes(record, random.draw_below(300), random);
      const std::size_t stable_size = record.size();
      append_random_bytes(record, 1 + random.draw_below(StagedRecord::kMaxUnstableSize), random);
      staged_record->store_record(record_index, record, stable_size, progress);
      ASSERT_EQ(staged_record->find_record(record_index), record);
      ASSERT_TRUE(staged_record->find_record(record_index + 1).empty());
      record.resize(stable_size);
    }
  }
}

TEST(StagedRecordTest, AStrayWriteLeavesAStoredVersionOrNone) {
  const auto staged_record = std::make_unique<StagedRecord>();
  Random random(2);
  StagedRecord::Progress progress;
  Bytes first_version;
  append_random_bytes(first_version, 200, random);
  staged_record->store_record(1, first_version, 190, progress);
  Bytes second_version(first_version.begin(), first_version.begin() + 190);
  append_random_bytes(second_version, 120, random);
  staged_record->store_record(1, second_version, 300, progress);

  std::size_t fallback_count = 0;
  for (std::uint8_t& byte : std::span(reinterpret_cast<std::uint8_t*>(staged_record.get()), 1024)) {
    byte ^= 0x10;
    const Bytes record = staged_record->find_record(1);
    EXPECT_TRUE(record.empty() || record == first_version || record == second_version);
    fallback_count += record == first_version ? 1 : 0;
    byte ^= 0x10;
  }
  EXPECT_GT(fallback_count, 0U);
}

}  // namespace
}  // namespace lomond
