#include "base/profiling/commit_hops.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(CommitHopsTest, PercentilesOfUniformLatenciesAreWithinOneBucket) {
  HopHistograms histograms{};
  for (Duration index = 1; index <= 10'000; ++index) histograms.add_sample(CommitHop::kQuorum, index * kMicrosecond);
  const HopLatencies latencies = histograms.take_latencies();
  EXPECT_EQ(latencies.count_samples(CommitHop::kQuorum), 10'000U);
  EXPECT_EQ(latencies.count_samples(CommitHop::kRound), 0U);
  EXPECT_NEAR(latencies.get_percentile(CommitHop::kQuorum, 0.5), 5 * kMillisecond, 5 * kMicrosecond);
  EXPECT_NEAR(latencies.get_percentile(CommitHop::kQuorum, 0.99), 9900 * kMicrosecond, 600 * kMicrosecond);
  EXPECT_TRUE(histograms.take_latencies().counts.empty());
}

TEST(CommitHopsTest, KeepsLatenciesOutsideItsRangeInTheirHop) {
  HopHistograms histograms{};
  for (const Duration latency : {-kSecond, kNever}) histograms.add_sample(CommitHop::kRound, latency);
  HopLatencies sum;
  sum.add_latencies(histograms.take_latencies());
  sum.add_latencies({});
  EXPECT_EQ(sum.count_samples(CommitHop::kRound), 2U);
  EXPECT_LT(sum.get_percentile(CommitHop::kRound, 0.5), kMicrosecond);
  EXPECT_GT(sum.get_percentile(CommitHop::kRound, 1), 8 * kSecond);
}

}  // namespace
}  // namespace lomond
