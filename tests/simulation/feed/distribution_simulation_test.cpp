#include "distribution_simulation.h"

#include <gtest/gtest.h>

#include <numeric>

#include "feed/feed_intervals.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

constexpr PartitionId kTestPartitionCount = 9;

// It has 96 slices, and partition 1 is by far the busiest.
const std::vector<JournalledSlice>& get_journalled_slices() {
  static const std::vector<TestSlice> slices = cut_tape(generate_test_tape(19'200, 8), {.slice_messages = 200});
  static const std::vector<JournalledSlice> journalled_slices(slices.begin(), slices.end());
  return journalled_slices;
}

std::vector<PartitionSet> draw_subscriptions(std::size_t machine_count, std::uint64_t seed) {
  Random random(seed);
  std::vector<PartitionSet> subscriptions(machine_count);
  for (PartitionSet& partitions : subscriptions) partitions = random.draw_below(1 << kTestPartitionCount) | 1;
  return subscriptions;
}

DistributionOutcome run_distribution(const DistributionScenario& scenario) {
  BranchCounts branches;
  return DistributionSimulation(get_journalled_slices(), scenario, branches).run_to_end();
}

TEST(DistributionSimulationTest, DeliversTheExactFeedUnderRandomFaults) {
  const std::vector<std::uint64_t> seeds = get_test_seeds(40, 0);
  BranchCounts branches;
  for (const std::uint64_t seed : seeds) {
    Random random(~seed);
    const DistributionScenario scenario{
        .seed = seed,
        .subscriptions = draw_subscriptions(choose_value(random, {1, 2, 3, 5, 14, 26}), seed),
        .commit_interval = choose_value(random, {100 * kMicrosecond, 30 * kMillisecond}),
        .max_cache_size = choose_value(random, {0U, 50'000U, 1U << 30}),
        .packet_faults = {.loss = choose_value(random, {0.0, 0.2, 1.0}),
                          .duplication = choose_value(random, {0.0, 0.2}),
                          .reordering = choose_value(random, {0.0, 0.2}),
                          .seed = seed},
        .corruption = choose_value(random, {0.0, 0.05}),
        .fault_count = choose_value(random, {0, 5, 30})};
    ASSERT_NO_THROW(DistributionSimulation(get_journalled_slices(), scenario, branches).run_to_end())
        << "reproduce with LOMOND_FIRST_SEED=" << seed << " LOMOND_SEED_COUNT=1";
  }
  for (const char* name : {"forwarded", "evicted at the parent", "damaged record", "replay", "cut link", "host restart",
                           "stall", "publisher crash"}) {
    EXPECT_TRUE(branches[name] > 0 || seeds.size() < 40) << name;
  }
}

TEST(DistributionSimulationTest, BalancesSendersInEachEighthAndTransfersEachChunkOnce) {
  constexpr std::size_t kMachineCount = 100;
  const DistributionOutcome outcome = run_distribution({.subscriptions = draw_subscriptions(kMachineCount, 1)});
  EXPECT_EQ(outcome.repeated_record_count, 0U);
  std::size_t feed_size = 0;
  for (const JournalledSlice& slice : get_journalled_slices()) {
    for (const auto& [partition, record] : slice.records) feed_size += record.size();
  }
  EXPECT_EQ(outcome.journal_size, feed_size);

  const std::size_t part_size = outcome.sent_sizes.size() / 8;
  for (std::size_t part_index = 0; part_index < 8; ++part_index) {
    std::vector<std::size_t> totals(kMachineCount);
    for (const auto& sizes : std::span(outcome.sent_sizes).subspan(part_index * part_size, part_size)) {
      std::ranges::transform(totals, sizes, totals.begin(), std::plus());
    }
    EXPECT_LE(std::ranges::max(totals) * kMachineCount, 2 * std::reduce(totals.begin(), totals.end())) << part_index;
  }
}

TEST(DistributionSimulationTest, SilentPublisherDelaysTheOthersOnlyOnce) {
  DistributionScenario scenario{.subscriptions = draw_subscriptions(10, 2)};
  const Timestamp expected_time = run_distribution(scenario).end_time;
  scenario.isolated_machine = 3;
  scenario.subscriptions[3].reset();
  EXPECT_LE(run_distribution(scenario).end_time, expected_time + kParentDemandTimeout);
}

TEST(DistributionSimulationTest, SurvivesFaultsAtTwoThousandGapRequestsPerSecond) {
  const DistributionOutcome outcome = run_distribution(
      {.subscriptions = std::vector(40, PartitionSet().set()), .packet_faults = {.loss = 0.5}, .fault_count = 20});
  EXPECT_GE(static_cast<std::int64_t>(outcome.gap_request_count) * kSecond / outcome.end_time, 2000);
}

TEST(DistributionSimulationTest, ConsumersRefuseARecordThatTheCacheHasDamaged) {
  const DistributionScenario scenario{.subscriptions = draw_subscriptions(3, 3), .corruption = 0.05};
  EXPECT_NO_THROW(run_distribution(scenario));
  setenv("LOMOND_PLANTED_BUG", "cache_damaged_record", 1);
  EXPECT_THROW(run_distribution(scenario), Error);
  unsetenv("LOMOND_PLANTED_BUG");
}

}  // namespace
}  // namespace lomond
