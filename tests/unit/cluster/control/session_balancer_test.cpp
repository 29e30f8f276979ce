#include "cluster/control/session_balancer.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// Host 0 is saturated and behind. Host 1 is idle, and host 2 is idler but on another path.
class SessionBalancerTest : public testing::Test {
 protected:
  SessionBalancerTest() {
    balancer_.handle_load(0, {.idle_share = 0, .movable_strategy = 7});
    balancer_.handle_load(1, {.idle_share = 0.5, .can_adopt = true});
    balancer_.handle_load(2, {.idle_share = 1, .can_adopt = true});
  }

  bool update_placements() {
    now_ += SessionBalancer::kMinImbalanceDuration;
    return balancer_.update_placements(statuses_, now_);
  }

  const std::vector<NodeSpec> nodes_{{}, {}, {.path = SessionPath::kSim}};
  std::vector<NodeStatus> statuses_{{.progress = 0.2}, {.progress = 0.3}, {.progress = 0.9}};
  SessionBalancer balancer_{nodes_};
  Timestamp now_ = 0;
};

TEST_F(SessionBalancerTest, NamesTheTargetOnlyAfterTheSourceHasStopped) {
  EXPECT_FALSE(update_placements());
  ASSERT_TRUE(update_placements());
  EXPECT_EQ(balancer_.get_placements().back().host, std::nullopt);
  EXPECT_FALSE(balancer_.handle_load(1, {.placement_count = 1}));
  EXPECT_FALSE(update_placements());

  EXPECT_FALSE(balancer_.handle_load(0, {.placement_count = 1}));
  ASSERT_TRUE(update_placements());
  EXPECT_EQ(balancer_.get_placements().back().session, (SessionAssignment{SessionPath::kLive, 7}));
  EXPECT_EQ(balancer_.get_placements().back().host, 1U);
  EXPECT_FALSE(balancer_.handle_load(0, {.placement_count = 2}));
  EXPECT_FALSE(balancer_.handle_load(1, {.placement_count = 1}));
  EXPECT_TRUE(balancer_.is_moving());

  EXPECT_TRUE(balancer_.handle_load(1, {.placement_count = 2}));
  EXPECT_FALSE(balancer_.is_moving());
}

TEST_F(SessionBalancerTest, IgnoresAShortImbalance) {
  for (const double idle_share : {0.5, 0.1, 0.5, 0.1}) {
    balancer_.handle_load(1, {.idle_share = idle_share, .can_adopt = true});
    EXPECT_FALSE(update_placements());
  }
}

TEST_F(SessionBalancerTest, KeepsTheSessionsOfASaturatedHostThatIsAhead) {
  statuses_[0].progress = 0.4;
  EXPECT_FALSE(update_placements());
  EXPECT_FALSE(update_placements());
}

}  // namespace
}  // namespace lomond
