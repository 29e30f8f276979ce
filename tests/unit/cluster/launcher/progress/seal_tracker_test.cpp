#include "cluster/launcher/progress/seal_tracker.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(SealTracker, ReportsAStrategyOnceAfterItsLastSeal) {
  const SessionAssignment live{SessionPath::kLive, 7};
  const SessionAssignment audit{SessionPath::kAuditLive, 7};
  const std::array nodes{NodeSpec{.sessions = {live, {SessionPath::kLive, 8}}}, NodeSpec{.sessions = {audit}}};
  SealTracker tracker(nodes);
  tracker.add_seal(live);
  tracker.add_seal(live);
  EXPECT_TRUE(tracker.take_sealed_strategies().empty());
  tracker.add_seal(audit);
  EXPECT_EQ(tracker.take_sealed_strategies(), std::vector<std::uint32_t>{7});
  tracker.add_seal(audit);
  EXPECT_TRUE(tracker.take_sealed_strategies().empty());
}

}  // namespace
}  // namespace lomond
