#include "cluster/placement/local_limits.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace lomond {
namespace {

constexpr LocalLimits kDefaultLimits{20'000, 32'768};

// Each strategy has five workers.
ClusterShape fit_strategies(std::size_t count, const LocalLimits& limits, RunSpec spec = {}) {
  StrategySpec strategy;
  strategy.live.environment.feed_delay = DelayDistribution::make_constant(kSecond);
  spec.strategies.assign(count, strategy);
  fit_run_to_limits(spec, limits);
  return spec.cluster;
}

TEST(LocalLimits, DividesManyStrategiesIntoEqualBatches) {
  EXPECT_EQ(fit_strategies(300, kDefaultLimits).batch_size, 300U);
  EXPECT_EQ(fit_strategies(501, kDefaultLimits).batch_size, 251U);
  EXPECT_EQ(fit_strategies(10'000, kDefaultLimits).batch_size, 500U);
  EXPECT_EQ(fit_strategies(10'000, kDefaultLimits, {.cluster = {.batch_size = 1000}}).batch_size, 1000U);
}

TEST(LocalLimits, AddsHostsBeforeItReducesBatches) {
  const ClusterShape shape = fit_strategies(300, {3072, 32'768});
  EXPECT_EQ(std::pair(shape.batch_size, shape.hosts), std::pair(300U, 7U));
  EXPECT_EQ(fit_strategies(300, {1024, 32'768}).batch_size, 100U);
  EXPECT_EQ(fit_strategies(300, {3072, 32'768}, {.cluster = {.hosts = 1}}).batch_size, 150U);
}

TEST(LocalLimits, LeavesHalfOfTheProcessesUnused) { EXPECT_EQ(fit_strategies(300, {20'000, 1200}).batch_size, 100U); }

TEST(LocalLimits, RefusesWhatNoBatchFits) {
  EXPECT_THROW(fit_strategies(300, {256, 32'768}), InputError);
  EXPECT_THROW(fit_strategies(300, {20'000, 100}), InputError);
  EXPECT_EQ(fit_strategies(5000, {1 << 20, 32'768}, {.clock = ClockMode::kWall}).batch_size, 5000U);
  EXPECT_THROW(fit_strategies(10'000, {1 << 20, 32'768}, {.clock = ClockMode::kWall}), InputError);
}

}  // namespace
}  // namespace lomond
