#include "journal/journal_intervals.h"
#include "tests/simulation/journal/random_moves.h"
#include "tests/simulation/journal/seeded_runs.h"
#include "tests/support/seeds.h"

namespace lomond::journal {
namespace {

constexpr std::size_t kMoveSeedCount = 60;

void simulate_moves(std::uint64_t seed) { RandomMoves(seed).run_phases(); }

TEST(StreamMoveTest, KeepsCommitsAndMakesProgressUnderRandomFaults) {
  const std::vector<std::uint64_t> seeds = get_test_seeds(kMoveSeedCount, 0);
  const std::array names{"journal_stream_moves", "journal_links_without_quorum"};
  for (const char* name : names) get_counter(name) = 0;
  simulate_seeds(seeds, simulate_moves);
  for (const char* name : names) {
    fmt::print("{}={}\n", name, get_counter(name).load());
    EXPECT_TRUE(get_counter(name) > 0 || seeds.size() < kMoveSeedCount) << "no seed reached " << name;
  }
}

// One session on relay 0 that keeps writing.
struct WritingScenario : GroupsScenario {
  explicit WritingScenario(std::vector<std::size_t> local_groups) : GroupsScenario(1) {
    routers[0].local_groups = std::move(local_groups);
    relays[0].add_session(oracles[0], {UINT64_MAX, kMillisecond, 0, 1});
  }

  // Returns the groups that get rounds after `delay`.
  std::vector<std::size_t> list_written_groups(Duration delay) {
    get_simulator().run_for(delay);
    for (ClientNode* client : routers[0].clients) client->round_counts = {};
    const std::uint64_t record_count = oracles[0].record_count;
    get_simulator().run_for(100 * kMillisecond);
    EXPECT_GT(oracles[0].record_count, record_count);
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < kGroupCount; ++index) {
      if (std::ranges::max(routers[0].clients[index]->round_counts) > 0) indices.push_back(index);
    }
    return indices;
  }
};

using GroupIndices = std::vector<std::size_t>;

TEST(StreamMoveTest, MovesToALocalGroupAndStaysThere) {
  const std::uint64_t move_count = get_counter("journal_stream_moves");
  WritingScenario scenario({2, 1});
  EXPECT_EQ(scenario.list_written_groups(100 * kMillisecond), GroupIndices{2});
  EXPECT_EQ(scenario.list_written_groups(2 * kSecond), GroupIndices{2});
  EXPECT_EQ(get_counter("journal_stream_moves"), move_count + 1);
}

TEST(StreamMoveTest, LeavesAPausedOrLostReplicaWithinASecond) {
  for (const bool is_lost : {false, true}) {
    WritingScenario scenario({0, 1});
    EXPECT_EQ(scenario.list_written_groups(100 * kMillisecond), GroupIndices{0});
    if (is_lost) scenario.groups[0].lose_replica();
    if (!is_lost) scenario.get_cluster(0).replicas[1].paused_until = 3600 * kSecond;
    EXPECT_EQ(scenario.list_written_groups(500 * kMillisecond), GroupIndices{1});
    scenario.relays[0].kill_first_session();
    scenario.read_stream(scenario.oracles[0]);
  }
}

// Nothing shows that the replica of an unused group has stopped, until a move tries that group.
TEST(StreamMoveTest, AvoidsAGroupWithASilentReplica) {
  WritingScenario scenario({1, 2});
  scenario.get_cluster(1).replicas[0].paused_until = 3600 * kSecond;
  EXPECT_EQ(scenario.list_written_groups(kMoveTimeout / 2), GroupIndices{0});
  EXPECT_EQ(scenario.list_written_groups(kMoveTimeout), GroupIndices{2});
}

TEST(StreamMoveTest, SuccessorsAndReadersNeedOneReplicaOfAFormerGroup) {
  WritingScenario scenario({1});
  EXPECT_EQ(scenario.list_written_groups(200 * kMillisecond), GroupIndices{1});
  for (const int index : {0, 2}) scenario.get_cluster(0).replicas[index].paused_until = 3600 * kSecond;
  scenario.relays[1].add_session(scenario.oracles[0], {10, kMillisecond, 0, 1});
  for (const CheckedRelay& relay : scenario.relays)
    scenario.wait_until("the session ends", [&] { return relay.get_session_count() == 0; });
  scenario.read_stream(scenario.oracles[0]);
}

// Only replica 0 gets the link. The first successor reaches only that replica, and the second only the others.
void simulate_uncommitted_link(std::uint64_t /*seed*/) {
  WritingScenario scenario({1});
  Simulator& simulator = scenario.get_simulator();
  simulator.run_until([&] { return scenario.get_cluster(0).clients[0].sent_seal_count > 0; }, kSecond);
  for (const int index : {1, 2}) {
    for (const int sender_index : {0, kReplicaCount, kReplicaCount + 1})
      simulator.is_blocked[sender_index][index] = true;
  }
  simulator.is_blocked[kReplicaCount + 2][0] = true;
  for (const int index : {1, 2}) {
    simulator.run_for(100 * kMillisecond);
    scenario.relays[index].add_session(scenario.oracles[0], {10, kMillisecond, 0, 1});
    simulator.run_for(kSecond);
  }
  simulator.is_blocked = {};
  for (const CheckedRelay& relay : scenario.relays)
    scenario.wait_until("the session ends", [&] { return relay.get_session_count() == 0; });
  scenario.read_stream(scenario.oracles[0]);
}

TEST(StreamMoveTest, ReplacesALinkThatOneReplicaHas) { EXPECT_NO_THROW(simulate_uncommitted_link(0)); }

TEST(StreamMoveTest, CatchesPlantedBugs) {
  setenv("LOMOND_PLANTED_BUG", "append_before_link_commit", 1);
  EXPECT_TRUE(find_unsafe_seed(simulate_moves));
  setenv("LOMOND_PLANTED_BUG", "follow_uncommitted_link", 1);
  EXPECT_TRUE(violates_safety(0, simulate_uncommitted_link));
  unsetenv("LOMOND_PLANTED_BUG");
}

}  // namespace
}  // namespace lomond::journal
