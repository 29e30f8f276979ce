#include "journal/relay/local_round_policy.h"

#include <gtest/gtest.h>

namespace lomond::journal {
namespace {

// The steps of `busy` are a tenth the size of those of `light`. Both have a record in the round in flight.
class LocalRoundPolicyTest : public testing::Test {
 protected:
  using Writer = RoundPolicy::Writer;
  static constexpr Duration kFlightDuration = 500 * kMicrosecond;
  static constexpr Duration kHoldDuration = 200 * kMicrosecond;

  LocalRoundPolicyTest() {
    add_steps();
    send_last_part();
    repeat_rounds(20, 10 * kMicrosecond);
  }

  void add_steps() {
    ++step_count;
    policy.add_record(busy, 1e-4 * step_count, now);
    policy.add_record(light, 1e-3 * step_count, now);
  }

  void repeat_rounds(int round_count, Duration turn_duration) {
    for (; round_count > 0; --round_count) {
      commit_records({&busy, &light});
      now += turn_duration;
      add_steps();
      send_last_part();
    }
  }

  RoundPart send_part() {
    EXPECT_LE(policy.get_send_time(), now);
    const RoundPart part = policy.start_round(sent_writers, now, 0);
    if (part == RoundPart::kLast) policy.select_critical_writers();
    return part;
  }

  std::size_t send_last_part() {
    EXPECT_EQ(send_part(), RoundPart::kLast);
    return sent_writers.size();
  }

  void commit_records(std::initializer_list<Writer*> writers) {
    now += kFlightDuration;
    for (Writer* writer : writers) policy.handle_commit(*writer, now, 0);
  }

  LocalRoundPolicy policy;
  Writer busy, light, other;
  std::vector<Writer*> sent_writers;
  int step_count = 0;
  Timestamp now = kSecond;
};

TEST_F(LocalRoundPolicyTest, NextRoundWaitsForTheOneInFlightAndForItsCriticalWriter) {
  EXPECT_TRUE(busy.is_critical);
  EXPECT_FALSE(light.is_critical);
  policy.add_record(other, 0, now);
  EXPECT_GT(policy.get_send_time(), now + kFlightDuration);
  commit_records({&busy, &light});
  EXPECT_EQ(policy.get_send_time(), now + kHoldDuration);
  policy.add_record(busy, 0.01, now);
  EXPECT_EQ(send_last_part(), 2);
}

TEST_F(LocalRoundPolicyTest, FlightEndsWithTheCommitsOfItsUrgentWriters) {
  EXPECT_TRUE(std::ranges::equal(policy.get_urgent_writers(), std::array{&busy}));
  commit_records({&busy});
  policy.add_record(busy, 0.01, now);
  EXPECT_EQ(send_last_part(), 1);
  policy.add_record(other, 0, now);
  policy.handle_commit(light, now, 0);
  EXPECT_GT(policy.get_send_time(), now + kFlightDuration);
}

TEST_F(LocalRoundPolicyTest, WriterThatHoldsTheWindowBecomesCritical) {
  for (int count = 0; count < 2; ++count) {
    commit_records({&busy, &light});
    busy.progress = light.progress + 0.99 * kProgressPerWindow;
    policy.add_record(busy, busy.progress + 1e-4, now);
    policy.add_record(light, light.progress + 1e-3, now);
    send_last_part();
  }
  EXPECT_TRUE(light.is_critical);
  EXPECT_FALSE(busy.is_critical);
}

TEST_F(LocalRoundPolicyTest, NoRoundIsHeldForAWriterThatIsOnlyUrgent) {
  EXPECT_EQ(light.urgency, 0);
  commit_records({&busy, &light});
  for (int count = 0; count < 3; ++count) {
    policy.add_record(busy, busy.progress + 1e-4, now);
    policy.add_record(other, busy.progress + 0.5e-4 * count, now);
    send_last_part();
    commit_records({&busy, &other});
  }
  EXPECT_NEAR(other.urgency, 2.0 / 3, 0.01);
  EXPECT_GT(busy.urgency, other.urgency);
  policy.add_record(busy, busy.progress + 1e-4, now);
  EXPECT_EQ(busy.urgency, 0);
  EXPECT_EQ(send_last_part(), 1);
}

TEST_F(LocalRoundPolicyTest, LateWriterJoinsTheFollowingRound) {
  commit_records({&busy, &light});
  policy.add_record(light, 0.1, now);
  now += kHoldDuration;
  EXPECT_EQ(send_last_part(), 1);
  policy.add_record(busy, 0.01, now);
  commit_records({&light});
  EXPECT_EQ(send_last_part(), 1);
}

TEST_F(LocalRoundPolicyTest, NoRoundIsHeldForASlowStrategy) {
  repeat_rounds(20, kMillisecond);
  commit_records({&busy, &light});
  policy.add_record(other, 0, now);
  EXPECT_EQ(send_last_part(), 1);
}

TEST_F(LocalRoundPolicyTest, RealTimeRecordNeverWaits) {
  const RoundPolicy::QuietPeriod period = policy.get_quiet_period(now);
  EXPECT_GT(period.min_progress, kRealTimeProgress);
  EXPECT_LT(period.min_progress, 0);
  policy.add_record(other, kRealTimeProgress, now);
  EXPECT_EQ(send_part(), RoundPart::kWhole);
}

TEST_F(LocalRoundPolicyTest, StuckOrRemovedWriterDelaysNoRecordForLong) {
  policy.add_record(other, 0, now);
  commit_records({&light});
  EXPECT_LT(policy.get_send_time(), now + 4 * kMillisecond);
  EXPECT_EQ(policy.get_quiet_period(now).end_time, policy.get_send_time());
  policy.remove_writer(busy);
  EXPECT_EQ(send_last_part(), 1);
}

TEST_F(LocalRoundPolicyTest, ManyRecordsLeaveBeforeTheEndOfTheirRound) {
  std::array<Writer, 16> writers;
  for (Writer& writer : writers) policy.add_record(writer, 1, now);
  EXPECT_EQ(send_part(), RoundPart::kPartial);
  EXPECT_EQ(sent_writers.size(), writers.size());
  commit_records({&busy, &light});
  now += kHoldDuration;
  EXPECT_EQ(send_last_part(), 0);
}

TEST_F(LocalRoundPolicyTest, FewRecordsLeaveEarlyOnlyDuringAHold) {
  std::array<Writer, 4> writers;
  for (Writer& writer : writers) policy.add_record(writer, 1, now);
  EXPECT_GT(policy.get_send_time(), now);
  commit_records({&busy, &light});
  EXPECT_EQ(send_part(), RoundPart::kPartial);
  EXPECT_EQ(sent_writers.size(), writers.size());
}

TEST_F(LocalRoundPolicyTest, RoundHasFewBackgroundRecords) {
  std::array<Writer, 5> replays;
  for (Writer& replay : replays) policy.add_record(replay, std::nan(""), now);
  commit_records({&busy, &light});
  policy.add_record(busy, 0.01, now);
  EXPECT_EQ(send_last_part(), 3);
}

}  // namespace
}  // namespace lomond::journal
