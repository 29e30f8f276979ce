#include "feed_simulation.h"

#include <gtest/gtest.h>

#include "tests/support/seeds.h"

namespace lomond {
namespace {

const Bytes& get_tape() {
  static const Bytes tape = generate_test_tape(6000, 5);
  return tape;
}

FeedScenario draw_scenario(std::uint64_t seed) {
  Random random(~seed);
  FeedScenario scenario{.seed = seed,
                        .host_faults = std::vector<PacketFaultConfig>(1 + random.draw_below(4)),
                        .slice_messages = choose_value(random, {20U, 300U, 2500U}),
                        .window_slices = 1 + random.draw_below(6),
                        .tick_duration = choose_value(random, {Duration{0}, Duration{0}, 200 * kMillisecond}),
                        .is_multicast = random.draw_boolean(0.5),
                        .credit = choose_value(random, {4U, 16U, 256U}),
                        .max_buffer_size = choose_value(random, {0U, 8000U, 1U << 20}),
                        .corruption = choose_value(random, {0.0, 0.02}),
                        .fault_count = choose_value(random, {0, 3, 12})};
  for (PacketFaultConfig& faults : scenario.host_faults) {
    faults = {.loss = choose_value(random, {0.0, 0.05, 0.3, 1.0}),
              .burst_loss = choose_value(random, {0.0, 0.01}),
              .duplication = choose_value(random, {0.0, 0.2}),
              .reordering = choose_value(random, {0.0, 0.2}),
              .seed = seed};
  }
  return scenario;
}

// Returns the outcomes after checking that every host delivered the whole feed.
std::vector<HostOutcome> run_and_check(const FeedScenario& scenario, BranchCounts& branches) {
  FeedSimulation simulation(get_tape(), scenario, branches);
  const std::vector<HostOutcome> outcomes = simulation.run_to_end();
  for (const HostOutcome& outcome : outcomes) {
    if (!outcome.failures.empty()) throw Error("{}", outcome.failures.begin()->second);
    if (outcome.delivered != simulation.get_expected_feed()) throw Error("a host delivered a different feed");
  }
  return outcomes;
}

TEST(FeedSimulationTest, DeliversTheExactFeedUnderRandomFaults) {
  const std::vector<std::uint64_t> seeds = get_test_seeds(300, 0);
  BranchCounts branches;
  for (const std::uint64_t seed : seeds) {
    ASSERT_NO_THROW(run_and_check(draw_scenario(seed), branches))
        << "reproduce with LOMOND_FIRST_SEED=" << seed << " LOMOND_SEED_COUNT=1";
  }
  for (const char* name : {"rerequest", "replay", "replay not yet published", "hash mismatch", "recovered gap",
                           "heartbeat", "end of session", "reset", "stall", "host restart", "engine restart"}) {
    fmt::print("{}: {}\n", name, branches[name]);
    EXPECT_TRUE(branches[name] > 0 || seeds.size() < 300) << name;
  }
}

TEST(FeedSimulationTest, BoundsTheRequestsOfOneLossyHostAmongTwenty) {
  FeedScenario scenario{.host_faults = std::vector<PacketFaultConfig>(20)};
  scenario.host_faults[0].loss = 0.3;
  BranchCounts branches;
  const std::uint64_t previous_count = get_counter("gap_requests");
  const std::vector<HostOutcome> outcomes = run_and_check(scenario, branches);
  EXPECT_GT(outcomes[0].request_count, 0U);
  EXPECT_LT(outcomes[0].request_count, outcomes[0].packet_count / 2);
  EXPECT_EQ(get_counter("gap_requests") - previous_count, outcomes[0].request_count);
  for (std::size_t index = 1; index < outcomes.size(); ++index) EXPECT_EQ(outcomes[index].request_count, 0U);
}

class FeedPlantedBugTest : public testing::Test {
 protected:
  static void plant_bug(const char* name) { setenv("LOMOND_PLANTED_BUG", name, 1); }
  void TearDown() override { unsetenv("LOMOND_PLANTED_BUG"); }

  BranchCounts branches_;
};

TEST_F(FeedPlantedBugTest, ReceiverBugsFailThePartition) {
  for (const char* name : {"skip_gap", "duplicate_feed_message", "reorder_feed_messages"}) {
    plant_bug(name);
    const FeedScenario scenario{.host_faults = {{.loss = 0.05}}};
    const HostOutcome outcome = FeedSimulation(get_tape(), scenario, branches_).run_to_end()[0];
    ASSERT_FALSE(outcome.failures.empty()) << name;
    EXPECT_TRUE(outcome.failures.begin()->second.ends_with("committed hash after TCP replay")) << name;
    EXPECT_THROW(run_and_check(scenario, branches_), Error) << name;
  }
}

TEST_F(FeedPlantedBugTest, LostRangeFailsOnlyItsPartition) {
  plant_bug("lose_feed_range");
  FeedSimulation simulation(get_tape(), {}, branches_);
  const HostOutcome outcome = simulation.run_to_end()[0];

  const std::vector<TestSlice> slices = cut_tape(get_tape(), {.slice_messages = FeedScenario().slice_messages});
  const FeedSequence first = make_catalog(slices, 2).get_next_sequence(1);
  const FeedSequence last = first + moldudp64::find_block_prefix((*slices[2].chunks)[1], kMaxBlocksSize).count - 1;
  const std::map<PartitionId, std::string> expected_failures{
      {1, fmt::format("cannot recover messages {} to {} of feed session 0000RUN001: the engine no longer holds them",
                      first, last)}};
  EXPECT_EQ(outcome.failures, expected_failures);

  ChunkArray expected_feed = simulation.get_expected_feed();
  expected_feed[1].resize((*slices[0].chunks)[1].size() + (*slices[1].chunks)[1].size());
  EXPECT_TRUE(outcome.delivered == expected_feed);
}

}  // namespace
}  // namespace lomond
