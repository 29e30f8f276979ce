#include "tests/simulation/roles/gateway/simulated_engines.h"
#include "tests/support/random_input.h"

namespace lomond {
namespace {

constexpr Duration kMaxEngineStall = 2 * kSecond;

// Returns the longest stall under a series of faults, each of one engine.
Duration measure_stall_under_faults(Random& random) {
  const auto engine_count = static_cast<EngineIndex>(2 + random.draw_below(7));
  SimulatedEngines cluster(random, engine_count, static_cast<std::uint32_t>(1 + random.draw_below(4)));
  cluster.has_copies = random.draw_boolean(0.5);
  Duration longest_stall = 0;
  for (int fault_index = 0; fault_index < 3; ++fault_index) {
    const auto index = static_cast<EngineIndex>(random.draw_below(engine_count));
    const auto duration = static_cast<Duration>(random.draw_below(6 * kSecond));
    cluster.busy_partition = static_cast<PartitionId>(random.draw_below(40));
    if (fault_index == 0) cluster.pause_engine(index, duration);
    if (fault_index == 1) cluster.restart_engine(index, duration);
    if (fault_index == 2) cluster.engines[index].book_delay = 3600 * kSecond;
    longest_stall = std::max(longest_stall, cluster.run_for(duration + kSecond).longest_stall);
  }
  return longest_stall;
}

TEST(RoutingSimulationTest, PausedRestartedOrStuckEngineStallsNoSessionForLong) {
  run_for_each_seed(20, [](Random& random) { EXPECT_LT(measure_stall_under_faults(random), kMaxEngineStall); });
}

TEST(RoutingSimulationTest, DetectsPlantedBug) {
  setenv("LOMOND_PLANTED_BUG", "wait_for_failed_engine", 1);
  Random random(0);
  EXPECT_GT(measure_stall_under_faults(random), kMaxEngineStall);
  unsetenv("LOMOND_PLANTED_BUG");
}

TEST(RoutingSimulationTest, SessionsContinueWithoutAnyEngine) {
  Random random(0);
  SimulatedEngines cluster(random, 5, 2);
  for (EngineIndex index = 0; index < 5; ++index) cluster.restart_engine(index, 3600 * kSecond);
  cluster.run_for(10 * kSecond);
  EXPECT_LT(cluster.run_for(3 * kSecond).longest_stall, kSecond);
}

TEST(RoutingSimulationTest, GatewaySendsFewRequestsOverTheNetwork) {
  Random random(0);
  SimulatedEngines cluster(random, 8, 3);
  EXPECT_EQ(cluster.run_for(5 * kSecond).failover_count, 0U);
  const auto statistics = cluster.run_for(2 * kSecond);
  EXPECT_LT(20 * statistics.remote_request_count, statistics.step_count);
}

TEST(RoutingSimulationTest, BusyPartitionThatChangesLoadsNoEngine) {
  Random random(0);
  SimulatedEngines cluster(random, 8, 16);
  for (const PartitionId partition : {3, 14}) {
    cluster.busy_partition = partition;
    cluster.run_for(4 * kSecond);
    const std::uint64_t mean_count = cluster.run_for(kSecond).step_count / cluster.engines.size();
    for (const auto& engine : cluster.engines) EXPECT_LT(engine.answer_count, mean_count * 3 / 2) << partition;
  }
}

TEST(RoutingSimulationTest, SlowEngineDoesNotSetThePace) {
  for (const Duration book_delay : {Duration{0}, 200 * kMillisecond, 1500 * kMillisecond}) {
    Random random(0);
    SimulatedEngines cluster(random, 8, 16);
    cluster.run_for(3 * kSecond);
    const std::uint64_t normal_count = cluster.run_for(kSecond).step_count;
    cluster.engines[1].service_time *= 50;
    cluster.engines[1].book_delay = book_delay;
    cluster.run_for(8 * kSecond);
    // The sessions on the slow machine itself are one in 16.
    EXPECT_GT(cluster.run_for(kSecond).step_count, normal_count * 85 / 100) << book_delay;
  }
}

}  // namespace
}  // namespace lomond
