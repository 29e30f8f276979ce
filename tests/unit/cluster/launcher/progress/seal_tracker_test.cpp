#include "cluster/launcher/progress/seal_tracker.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(SealTracker, ReportsAStrategyOnceAfterItsLastSeal) {
  const SessionAssignment live{SessionPath::kLive, 7};
  const SessionAssignment audit{SessionPath::kAuditLive, 7};
  const std::array nodes{NodeSpec{.sessions = {live, {SessionPath::kLive, 8}}}, NodeSpec{.sessions = {audit}}};
  SealTracker tracker(nodes);
  tracker.add_seal({live, 1});
  tracker.add_seal({live, 1});
  EXPECT_TRUE(tracker.take_sealed_strategies().empty());
  tracker.add_seal({audit, 1});
  EXPECT_EQ(tracker.take_sealed_strategies(), std::vector<std::uint32_t>{7});
  tracker.add_seal({audit, 1});
  EXPECT_TRUE(tracker.take_sealed_strategies().empty());
}

class RevokedSeals : public testing::Test {
 protected:
  using Indices = std::vector<std::uint32_t>;
  static constexpr SessionAssignment kAffected{SessionPath::kLive, 0};
  static constexpr SessionAssignment kUnaffected{SessionPath::kLive, 1};

  void SetUp() override {
    tracker_.add_seal({kAffected, 1});
    tracker_.add_seal({kUnaffected, 1});
    ASSERT_EQ(tracker_.take_sealed_strategies(), (Indices{0, 1}));
    tracker_.revoke_seals({{kAffected, 5}});
    ASSERT_EQ(tracker_.take_sealed_strategies(), Indices{1});
  }

  SealTracker tracker_{std::array{NodeSpec{.sessions = {kAffected, kUnaffected}}}};
};

TEST_F(RevokedSeals, NeedAHostThatStartedAfterTheLastRebuild) {
  tracker_.add_seal({kAffected, 4});
  EXPECT_EQ(tracker_.take_sealed_strategies(), Indices{});
  tracker_.add_seal({kAffected, 5});
  tracker_.add_seal({kAffected, 4});
  EXPECT_EQ(tracker_.take_sealed_strategies(), Indices{0});
  tracker_.revoke_seals({{kAffected, 6}});
  EXPECT_EQ(tracker_.take_sealed_strategies(), Indices{1});
}

TEST_F(RevokedSeals, OutlastALaunchThatDoesNotListTheirRebuild) {
  tracker_.revoke_seals({});
  EXPECT_EQ(tracker_.take_sealed_strategies(), Indices{1});
}

TEST_F(RevokedSeals, CountOnceAllSessionsHaveEnded) {
  tracker_.accept_revoked_seals();
  EXPECT_EQ(tracker_.take_sealed_strategies(), Indices{0});
}

}  // namespace
}  // namespace lomond
