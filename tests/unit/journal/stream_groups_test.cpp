#include "journal/stream_groups.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace lomond {
namespace {

TEST(StreamGroupsTest, KeepsTheStreamsOfAnOwnerTogetherAndHashesTheOthers) {
  const StreamGroups groups{1000, {{"coordinator", 5}, {"quoter", 7}, {"quoter-1", 8}}};
  for (const char* stream : {"live/quoter", "audit-sim/quoter", "checkpoint/sim/quoter"}) {
    EXPECT_EQ(groups.find_group(stream), 7) << stream;
  }
  EXPECT_EQ(groups.find_group("live/quoter-1"), 8);
  for (const std::string_view stream : {"coordinator", "feed/partition-001", "live/quoter-2", "live/z"}) {
    EXPECT_EQ(groups.find_group(stream), hash_bytes(to_bytes(stream)) % 1000) << stream;
  }
}

TEST(StreamGroupsTest, PrefersTheLongestOwnerAndHashesNothingToHomeGroups) {
  const StreamGroups groups{1000, {{"live/quoter", 8}, {"quoter", 7}}, 999};
  EXPECT_EQ(groups.find_group("live/quoter"), 8);
  EXPECT_EQ(groups.find_group("checkpoint/live/quoter"), 8);
  EXPECT_EQ(groups.find_group("audit-live/quoter"), 7);
  EXPECT_EQ(groups.find_group("feed/partition-001"), 0);
}

}  // namespace
}  // namespace lomond
