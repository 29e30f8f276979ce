#include "distribution_simulation.h"

#include <gtest/gtest.h>

#include <numeric>

#include "feed/feed_intervals.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

constexpr Locate kTestInstrumentCount = 12;

// Puts three instruments into each of the partitions 1 to 4.
Locate get_shared_locate(Locate locate) {
  return locate == 0 ? 0 : static_cast<Locate>(1 + (locate - 1) % 4 + (locate - 1) / 4 * (kPartitionCount - 1));
}

// It has 96 slices, and one instrument is by far the busiest.
const std::vector<JournalledSlice>& get_journalled_slices() {
  static const std::vector<JournalledSlice> journalled_slices = [] {
    Bytes tape = generate_test_tape(19'200, kTestInstrumentCount);
    for (const auto message : itch::MessageRange(tape)) {
      wire::store_fields(&tape[message.get_bytes().data() - tape.data() + 1],
                         get_shared_locate(message.get_stock_locate()));
    }
    const std::vector<TestSlice> slices = cut_tape(tape, {.slice_messages = 200});
    return std::vector<JournalledSlice>(slices.begin(), slices.end());
  }();
  return journalled_slices;
}

std::vector<ChunkSelection> draw_subscriptions(std::size_t machine_count, std::uint64_t seed) {
  Random random(seed);
  std::vector<ChunkSelection> subscriptions;
  while (subscriptions.size() < machine_count) {
    ChunkSelection& selection = subscriptions.emplace_back(PartitionSet().set(0).set(random.draw_below(10)));
    for (Locate locate = 1; locate <= kTestInstrumentCount; ++locate) {
      if (random.draw_boolean(0.3)) selection.add_locate(get_shared_locate(locate));
    }
  }
  return subscriptions;
}

std::size_t get_feed_size() {
  std::size_t size = 0;
  for (const JournalledSlice& slice : get_journalled_slices()) {
    for (const auto& [partition, record] : slice.records) size += record.size();
  }
  return size;
}

// Returns the bytes that each machine forwarded, given those of some slices.
std::vector<std::size_t> sum_sent_sizes(std::span<const std::vector<std::size_t>> sent_sizes) {
  std::vector<std::size_t> totals(sent_sizes.front().size());
  for (const auto& sizes : sent_sizes) std::ranges::transform(totals, sizes, totals.begin(), std::plus());
  return totals;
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
        .subscriptions = draw_subscriptions(choose_value(random, {1, 2, 3, 5, 14, 34}), seed),
        .later_sim_subscription = draw_subscriptions(1, ~seed).front(),
        .idle_machine_count = choose_value(random, {0U, 1U}),
        .sim_delay = choose_value(random, {Duration{0}, 50 * kMillisecond}),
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
  for (const char* name : {"forwarded", "pending", "evicted at the parent", "damaged record", "replay", "cut link",
                           "host restart", "stall", "publisher crash"}) {
    EXPECT_TRUE(branches[name] > 0 || seeds.size() < 40) << name;
  }
}

TEST(DistributionSimulationTest, BalancesSendersInEachRotationAndTransfersEachChunkOnce) {
  constexpr std::size_t kMachineCount = 100;
  const DistributionOutcome outcome = run_distribution({.subscriptions = draw_subscriptions(kMachineCount, 1)});
  EXPECT_EQ(outcome.repeated_record_count, 0U);
  EXPECT_EQ(outcome.journal_size, get_feed_size());
  // Each member of the four groups leads once in this many slices.
  constexpr std::size_t kRotationSize = kMachineCount / 4;
  for (std::size_t first_slice = 0; first_slice + kRotationSize <= outcome.sent_sizes.size(); ++first_slice) {
    const std::vector<std::size_t> totals =
        sum_sent_sizes(std::span(outcome.sent_sizes).subspan(first_slice, kRotationSize));
    EXPECT_LE(2 * std::ranges::max(totals) * kMachineCount, 3 * std::reduce(totals.begin(), totals.end()))
        << first_slice;
  }
}

TEST(DistributionSimulationTest, ConsumersFarApartCauseNoFurtherTransfer) {
  const DistributionOutcome outcome =
      run_distribution({.subscriptions = draw_subscriptions(6, 4), .sim_delay = kSecond});
  EXPECT_EQ(outcome.repeated_record_count, 0U);
  EXPECT_EQ(outcome.journal_size, get_feed_size());
}

TEST(DistributionSimulationTest, SlicesForALaggingConsumerDisplaceNoLedSlice) {
  const DistributionOutcome outcome =
      run_distribution({.subscriptions = std::vector<ChunkSelection>(6, PartitionSet().set()),
                        .sim_delay = kSecond,
                        .max_cache_size = get_feed_size() * 4 / 5});
  EXPECT_GT(outcome.repeated_record_count, 0U);
  EXPECT_EQ(outcome.journal_size, get_feed_size());
}

TEST(DistributionSimulationTest, OnlyIdleMachinesForward) {
  const std::vector<std::size_t> totals = sum_sent_sizes(
      run_distribution({.subscriptions = draw_subscriptions(67, 5), .idle_machine_count = 17}).sent_sizes);
  for (std::size_t index = 0; index < totals.size(); ++index) EXPECT_EQ(totals[index] > 0, index >= 50) << index;
}

TEST(DistributionSimulationTest, ForwardsOnlyTheSelectedInstruments) {
  const auto get_forwarded_size = [](const ChunkSelection& selection) {
    return sum_sent_sizes(run_distribution({.subscriptions = {selection, {}}, .idle_machine_count = 1}).sent_sizes)
        .back();
  };
  std::size_t total_size = 0;
  for (const Locate locate : {1, 256, 511}) total_size += get_forwarded_size(ChunkSelection().add_locate(locate));
  EXPECT_LT(total_size, get_forwarded_size(PartitionSet().set(1)) * 5 / 4);
}

TEST(DistributionSimulationTest, SilentPublisherDelaysTheOthersOnlyOnce) {
  DistributionScenario scenario{.subscriptions = draw_subscriptions(10, 2)};
  const Timestamp expected_time = run_distribution(scenario).end_time;
  scenario.isolated_machine = 3;
  scenario.subscriptions[3] = {};
  EXPECT_LE(run_distribution(scenario).end_time, expected_time + kParentDemandTimeout);
}

TEST(DistributionSimulationTest, SurvivesFaultsAtTwoThousandGapRequestsPerSecond) {
  const DistributionOutcome outcome =
      run_distribution({.subscriptions = std::vector<ChunkSelection>(40, PartitionSet().set()),
                        .packet_faults = {.loss = 0.5},
                        .fault_count = 20});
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
