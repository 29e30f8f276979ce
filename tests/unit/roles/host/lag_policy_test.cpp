#include "roles/host/lag_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

class LagPolicyTest : public testing::Test {
 protected:
  using Strategies = std::set<std::uint32_t>;

  // The counts are of 100 samples.
  void add_sessions(int count, std::uint32_t wait_count, std::uint32_t call_count, std::uint64_t step_count) {
    for (; count > 0; --count) {
      sessions_.push_back({static_cast<std::uint32_t>(sessions_.size()), 100, wait_count, call_count, step_count});
    }
  }
  Strategies select_strategies(bool is_peer_waiting = false) {
    return policy_.select_strategies(sessions_, is_peer_waiting);
  }

  std::vector<SessionActivity> sessions_;
  LagPolicy policy_;
};

TEST_F(LagPolicyTest, KeepsManySessionsThatAreBoundByTheirCommits) {
  add_sessions(1, 0, 2, 2000);
  add_sessions(9, 15, 2, 1700);
  add_sessions(40, 45, 1, 1100);
  add_sessions(250, 95, 0, 100);
  for (int period = 0; period < 2 * LagPolicy::kMinGroupPeriodCount; ++period)
    EXPECT_EQ(select_strategies(true), Strategies());
}

TEST_F(LagPolicyTest, SelectsAGroupOfVeryActiveStrategiesAfterConsecutivePeriods) {
  add_sessions(1, 0, 2, 2000);
  add_sessions(2, 30, 2, 1400);
  add_sessions(297, 60, 0, 900);
  for (int burst = 0; burst < 2; ++burst) {
    policy_.select_strategies({}, false);
    for (int period = 1; period < LagPolicy::kMinGroupPeriodCount; ++period)
      EXPECT_EQ(select_strategies(), Strategies());
  }
  EXPECT_EQ(select_strategies(), (Strategies{0, 1, 2}));
}

TEST_F(LagPolicyTest, SelectsASlowStrategyWithoutTheBusiestOne) {
  add_sessions(1, 0, 90, 0);
  add_sessions(1, 5, 2, 800);
  add_sessions(20, 80, 0, 100);
  EXPECT_EQ(select_strategies(), Strategies{0});
}

TEST_F(LagPolicyTest, KeepsTheBusiestStrategyOfOneHostAmongMany) {
  add_sessions(1, 0, 1, 500);
  add_sessions(2, 90, 1, 10);
  EXPECT_EQ(select_strategies(), Strategies{0});
  for (int period = 0; period < 2 * LagPolicy::kMinGroupPeriodCount; ++period)
    EXPECT_EQ(policy_.select_strategies(sessions_, true, 100), Strategies());
}

TEST_F(LagPolicyTest, RequiresThatOthersWait) {
  add_sessions(1, 0, 100, 0);
  add_sessions(1, 30, 70, 0);
  EXPECT_EQ(select_strategies(), Strategies());
  EXPECT_EQ(select_strategies(true), Strategies{0});
}

TEST_F(LagPolicyTest, SelectsAStalledStrategyThatIsAloneOnItsHostIfAnotherHostWaits) {
  add_sessions(1, 0, 0, 0);
  sessions_[0].is_stalled_trader = true;
  for (int period = 1; period < LagPolicy::kMinStalledPeriodCount; ++period)
    EXPECT_EQ(select_strategies(true), Strategies());
  EXPECT_EQ(select_strategies(false), Strategies());
  EXPECT_EQ(select_strategies(true), Strategies{0});
}

TEST_F(LagPolicyTest, SelectsReplaysThatWaitForTheirStreamsOnlyIfFewOrStalled) {
  add_sessions(1, 0, 0, 0);
  add_sessions(100, 100, 0, 0);
  EXPECT_EQ(select_strategies(), Strategies{0});
  add_sessions(100, 0, 0, 0);
  EXPECT_EQ(select_strategies(), Strategies());
  for (SessionActivity& session : sessions_) session.is_stalled_replay = true;
  EXPECT_EQ(select_strategies().size(), 101U);
}

}  // namespace
}  // namespace lomond
