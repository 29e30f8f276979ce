#include "journal/group_client.h"

#include <gtest/gtest.h>

namespace lomond::journal {
namespace {

class TrailingReplicaTest : public testing::Test, ClientEnvironment {
 protected:
  static constexpr int kTrailingIndex = 2;

  TrailingReplicaTest() {
    for (int index = 0; index < kReplicaCount; ++index) {
      client.handle_reply(index, ViewReply{.is_trailing = index == kTrailingIndex});
    }
  }

  void report_flushes(std::initializer_list<int> replica_indices) {
    time_ += kTrailingDelay;
    for (const int index : replica_indices) client.handle_reply(index, FlushReply{});
  }

  GroupClient client{*this, 1};

 private:
  void send_request(int /*replica_index*/, const Request& /*request*/) override {}
  bool is_congested(int /*replica_index*/) const override { return false; }
  Timestamp get_time() const override { return time_; }

  Timestamp time_ = 0;
};

TEST_F(TrailingReplicaTest, IsDelayedOnlyWhileTheOthersAreConnected) {
  EXPECT_EQ(client.get_append_delay(0), 0);
  EXPECT_EQ(client.get_append_delay(1), 0);
  EXPECT_EQ(client.get_append_delay(kTrailingIndex), kTrailingDelay);
  client.handle_disconnect(1);
  EXPECT_EQ(client.get_append_delay(kTrailingIndex), 0);
}

TEST_F(TrailingReplicaTest, ReplacesASilentReplicaAfterThreeCommits) {
  report_flushes({0, 1, 2});
  report_flushes({1, 2});
  report_flushes({1, 2});
  EXPECT_EQ(client.get_append_delay(kTrailingIndex), kTrailingDelay);
  report_flushes({1, 2});
  EXPECT_EQ(client.get_append_delay(kTrailingIndex), 0);
  report_flushes({0, 1, 2});
  EXPECT_EQ(client.get_append_delay(kTrailingIndex), kTrailingDelay);
}

TEST_F(TrailingReplicaTest, GetsTheReadersBackWhenItAnswers) {
  EXPECT_EQ(client.read_replica_index, kTrailingIndex);
  client.read_replica_index = 0;
  client.handle_reply(1, RecordsReply{});
  EXPECT_EQ(client.read_replica_index, 0);
  client.handle_reply(kTrailingIndex, RecordsReply{});
  EXPECT_EQ(client.read_replica_index, kTrailingIndex);
}

}  // namespace
}  // namespace lomond::journal
