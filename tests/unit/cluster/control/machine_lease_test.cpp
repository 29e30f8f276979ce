#include "cluster/control/machine_lease.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(MachineLease, ExpiresBeforeTheLauncherMovesItsNodes) {
  for (const Duration failure_timeout : {kSecond, 10 * kSecond, 1200 * kSecond}) {
    const ClusterShape shape{.failure_timeout = failure_timeout};
    const Duration failover_timeout = get_failover_timeout(shape);
    const Timestamp send_time = 5 * failover_timeout;
    MachineLease lease(shape, 0);
    EXPECT_FALSE(lease.is_valid(failover_timeout));
    lease.acknowledge_heartbeat(send_time);
    lease.acknowledge_heartbeat(0);  // A delayed acknowledgement has no effect.
    EXPECT_TRUE(lease.is_valid(send_time + failover_timeout / 2));
    EXPECT_FALSE(lease.is_valid(send_time + failover_timeout - 1));
  }
}

}  // namespace
}  // namespace lomond
