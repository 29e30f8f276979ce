// When the launcher lets verdicts start after a journal group has been rebuilt.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/simulation/cluster/control_plane/simulated_deployment.h"

namespace lomond {
namespace {

// Strategy 0 is sealed, and strategy 1 is not, when the group of strategy 0 loses lost_disk_count disks.
void lose_disks_after_first_seal(std::uint64_t seed, std::size_t lost_disk_count) {
  SimulatedDeployment deployment(seed, 12, 2, 2 * kSecond);
  deployment.run.held_strategy = 1;
  deployment.network.schedule_action(30 * kSecond, [&] {
    EXPECT_TRUE(deployment.sealed_strategies.contains(0));
    const NodeIndex first_replica = deployment.run.sessions.at({SessionPath::kLive, 0}).group_index * kGroupSize;
    for (std::size_t index = 0; index < lost_disk_count; ++index)
      deployment.power_off(deployment.configuration.nodes[first_replica + index].machine);
  });
  deployment.network.schedule_action(90 * kSecond, [&] {
    EXPECT_FALSE(deployment.configuration.rebuilt_groups.empty());
    EXPECT_TRUE(deployment.sealed_strategies.contains(0));
    EXPECT_FALSE(deployment.sealed_strategies.contains(1));
    deployment.run.held_strategy.reset();
  });
  EXPECT_EQ(deployment.run_command(), SimulatedDeployment::Outcome::kFinished) << deployment.failure;
  EXPECT_EQ(deployment.sealed_strategies.size(), 2);
}

// The launcher is cut off from before the rebuild until its voters are lost, so it never gets that configuration.
void rebuild_without_launcher(std::uint64_t seed) {
  SimulatedDeployment deployment(seed, 16, 2, 5 * kSecond);
  deployment.run.held_strategy = 1;
  deployment.network.schedule_action(30 * kSecond, [&] {
    EXPECT_TRUE(deployment.sealed_strategies.contains(0));
    deployment.network.pause_process(deployment.launcher_host, 40 * kSecond);
    for (const SimulatedDeployment::Agent& agent : deployment.agents)
      deployment.network.cut_link(deployment.launcher_host, agent.host);
    const NodeIndex first_replica = deployment.run.sessions.at({SessionPath::kLive, 0}).group_index * kGroupSize;
    for (std::size_t index = 0; index < kGroupSize; ++index)
      deployment.power_off(deployment.configuration.nodes[first_replica + index].machine);
  });
  deployment.network.schedule_action(65 * kSecond, [&] {
    const Configuration configuration = deployment.find_peer(deployment.find_controller().value())->get_configuration();
    EXPECT_FALSE(configuration.rebuilt_groups.empty());
    for (const MachineIndex voter : configuration.voters) {
      deployment.kill_agent(voter);
      deployment.start_agent(voter);
    }
    deployment.network.repair_links();
  });
  deployment.network.schedule_action(150 * kSecond, [&] {
    EXPECT_GT(get_launch_number(deployment.configuration.version), 1);
    deployment.run.held_strategy.reset();
  });
  EXPECT_EQ(deployment.run_command(), SimulatedDeployment::Outcome::kFinished) << deployment.failure;
  EXPECT_EQ(deployment.sealed_strategies.size(), 2);
}

// Hides the machines' logs.
class VerdictsAfterRebuild : public testing::Test {
 protected:
  void SetUp() override { testing::internal::CaptureStderr(); }
  void TearDown() override {
    testing::internal::GetCapturedStderr();
    unsetenv("LOMOND_PLANTED_BUG");
  }
};

TEST_F(VerdictsAfterRebuild, DoNotWaitForOtherStrategies) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    for (const std::size_t lost_disk_count : {2, 3}) {
      SCOPED_TRACE(fmt::format("seed={} lost_disk_count={}", seed, lost_disk_count));
      lose_disks_after_first_seal(seed, lost_disk_count);
    }
  }
}

TEST_F(VerdictsAfterRebuild, AreRevokedByALauncherThatHasMissedIt) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) rebuild_without_launcher(seed);
  setenv("LOMOND_PLANTED_BUG", "forget_rebuild_of_earlier_launch", 1);
  EXPECT_THROW(rebuild_without_launcher(1), SimulationViolation);
}

TEST_F(VerdictsAfterRebuild, CatchTrustInALostSeal) {
  setenv("LOMOND_PLANTED_BUG", "trust_seals_from_before_rebuild", 1);
  EXPECT_THROW(lose_disks_after_first_seal(1, 3), SimulationViolation);
}

}  // namespace
}  // namespace lomond
