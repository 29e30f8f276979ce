#include "journal/relay/remote_round_policy.h"

#include <gtest/gtest.h>

#include <cmath>

namespace lomond::journal {
namespace {

// The leader advances by 1 per step, returns a tenth of the latency after each commit, and has a record in flight.
class RemoteRoundPolicyTest : public testing::Test {
 protected:
  static constexpr Duration kLatency = 1000;

  RemoteRoundPolicyTest() {
    for (int step = 0; step <= 50; ++step) {
      if (step > 0) commit_records({&leader});
      now += kLatency / 10;
      policy.add_record(leader, step, now);
      start_round();
    }
  }

  std::size_t start_round() {
    EXPECT_TRUE(is_round_due());
    std::vector<RoundPolicy::Writer*> writers;
    policy.start_round(writers, now, kLatency);
    return writers.size();
  }

  void commit_records(std::initializer_list<RoundPolicy::Writer*> writers) {
    now += kLatency;
    for (RoundPolicy::Writer* writer : writers) policy.handle_commit(*writer, now, kLatency);
  }

  bool is_round_due() const { return policy.get_send_time() <= now; }

  RemoteRoundPolicy policy;
  RoundPolicy::Writer leader;
  RoundPolicy::Writer other;
  Timestamp now = kSecond;
};

TEST_F(RemoteRoundPolicyTest, RecordWithSlackJoinsTheLeadersNextRound) {
  EXPECT_NEAR(policy.get_quiet_period(now).min_progress, 58, 0.1);
  policy.add_record(other, 70, now);
  EXPECT_FALSE(is_round_due());
  commit_records({&leader});
  EXPECT_EQ(policy.get_send_time(), now + kLatency);
  EXPECT_EQ(policy.get_quiet_period(now).end_time, kNever);
  policy.add_record(leader, 51, now);
  EXPECT_EQ(start_round(), 2);
}

TEST_F(RemoteRoundPolicyTest, RecordWithoutSlackStartsARound) {
  for (const double progress : {40.0, 55.0, kRealTimeProgress}) {
    policy.add_record(other, progress, now);
    EXPECT_EQ(start_round(), 1);
    policy.remove_writer(other);
  }
}

TEST_F(RemoteRoundPolicyTest, StuckOrRemovedLeaderHoldsNoRecordForLong) {
  policy.add_record(other, std::nan(""), now);
  EXPECT_EQ(policy.get_send_time(), now + 4 * kLatency);
  policy.remove_writer(leader);
  EXPECT_EQ(start_round(), 1);
}

TEST_F(RemoteRoundPolicyTest, NoRecordWaitsForTheTurnOfASlowStrategy) {
  commit_records({&leader});
  now += 2 * kLatency;
  policy.add_record(leader, 51, now);
  start_round();
  policy.add_record(other, 70, now);
  commit_records({&leader});
  EXPECT_TRUE(is_round_due());
}

TEST_F(RemoteRoundPolicyTest, LeaderWaitsForTheOthersToSavePackets) {
  commit_records({&leader, &other});
  policy.add_record(other, 70, now);
  policy.add_record(leader, 51, now);
  EXPECT_EQ(start_round(), 2);
  commit_records({&leader, &other});
  policy.add_record(leader, 52, now);
  EXPECT_EQ(policy.get_send_time(), now + kLatency / 2);
  policy.add_record(other, 71, now);
  EXPECT_EQ(start_round(), 2);
}

TEST_F(RemoteRoundPolicyTest, WriterFarAheadOfOneThatSetsThePaceTakesItsTurnDuringTheNextRound) {
  leader.sets_pace = true;
  commit_records({&leader, &other});
  policy.add_record(other, 70, now);
  policy.add_record(leader, 51, now);
  EXPECT_EQ(start_round(), 2);
  commit_records({&other, &leader});
  EXPECT_EQ(policy.get_reply_time(leader), 0);
  EXPECT_EQ(policy.get_reply_time(other), now + kLatency);
  policy.add_record(leader, 52, now);
  EXPECT_EQ(start_round(), 1);
  EXPECT_EQ(policy.get_reply_time(other), 0);
}

TEST_F(RemoteRoundPolicyTest, RoundHasFewBackgroundRecords) {
  std::array<RoundPolicy::Writer, 5> replays;
  for (RoundPolicy::Writer& replay : replays) policy.add_record(replay, kBackgroundProgress, now);
  commit_records({&leader});
  policy.add_record(leader, 51, now);
  EXPECT_EQ(start_round(), 3);
  EXPECT_FALSE(is_round_due());
}

}  // namespace
}  // namespace lomond::journal
