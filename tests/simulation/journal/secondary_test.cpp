// Records that a secondary instance's proposal saves before they are committed.
#include "tests/simulation/journal/random_moves.h"
#include "tests/simulation/journal/seeded_runs.h"
#include "tests/support/seeds.h"

namespace lomond::journal {
namespace {

constexpr std::size_t kSecondarySeedCount = 60;

void simulate_secondaries(std::uint64_t seed) { RandomMoves(seed, true).run_phases(); }

TEST(SecondaryTest, KeepsSavedRecordsAndMakesProgressUnderRandomFaults) {
  const std::vector<std::uint64_t> seeds = get_test_seeds(kSecondarySeedCount, 0);
  const std::array names{"journal_early_saves", "journal_adopted_proposals", "journal_stream_moves"};
  for (const char* name : names) get_counter(name) = 0;
  simulate_seeds(seeds, simulate_secondaries);
  for (const char* name : names) {
    fmt::print("{}={}\n", name, get_counter(name).load());
    EXPECT_TRUE(get_counter(name) > 0 || seeds.size() < kSecondarySeedCount) << "no seed reached " << name;
  }
}

// A session's secondary runs beside replica 1. From a random time on, the writer reaches only the replica kept_index,
// and that reaches no peer.
struct CutScenario : GroupsScenario {
  static constexpr int kWriterNode = kReplicaCount;

  explicit CutScenario(std::uint64_t seed, int kept_index = 0) : GroupsScenario(seed) {
    oracle.has_secondaries = true;
    oracle.deviation_probability = 0.3;
    relays[0].add_session(oracle, {UINT64_MAX, 3 * kMillisecond, 0, 1});
    secondary.emplace(simulator, routers[1], oracle, 1);
    simulator.run_for(50 * kMillisecond + simulator.draw_delay(10 * kMillisecond));
    for (const int sender : {kept_index, kWriterNode}) {
      for (const int offset : {1, 2}) simulator.is_blocked[sender][(kept_index + offset) % kReplicaCount] = true;
    }
    simulator.run_for(20 * kMillisecond);
  }

  void take_over() {
    secondary.reset();
    relays[2].add_session(oracle, {3, kMillisecond, 0, 1});
    wait_until("the successor ends", [this] { return relays[2].get_session_count() == 0; });
    simulator.is_blocked = {};
    read_stream(oracle);
  }

  void block_successor(int replica_index) { simulator.is_blocked[kWriterNode + 2][replica_index] = true; }

  Simulator& simulator = get_simulator();
  StreamOracle& oracle = oracles[0];
  std::optional<CheckedSecondary> secondary;
};

void simulate_lost_machine(std::uint64_t seed, int replica_index) {
  CutScenario scenario(seed, replica_index);
  scenario.block_successor(replica_index);
  scenario.take_over();
}

void simulate_lost_writer(std::uint64_t seed) { simulate_lost_machine(seed, 0); }
void simulate_lost_secondary(std::uint64_t seed) { simulate_lost_machine(seed, 1); }

// Replica 0 recovers from its peers, and then forms the successor's quorum with replica 2.
void simulate_lost_disk(std::uint64_t seed) {
  CutScenario scenario(seed);
  scenario.relays[0].kill_first_session();
  ReplicaNode& replica = scenario.get_cluster(0).replicas[0];
  replica.crash();
  replica.disk->files = {};
  scenario.simulator.is_blocked[CutScenario::kWriterNode][0] = true;
  scenario.simulator.is_blocked[0] = {};
  replica.start();
  scenario.simulator.run_until([&] { return replica.is_serving(); }, kSecond);
  scenario.block_successor(1);
  scenario.take_over();
}

// The stored files of all three replicas prove every saved record.
void simulate_power_loss(std::uint64_t seed) {
  CutScenario scenario(seed);
  scenario.groups[0].crash_all_replicas();
  if (CheckedDiskReader(scenario.get_cluster(0)).check_copies(scenario.oracle) == 0)
    throw SafetyViolation("no directory proves the {} saved records", scenario.oracle.record_count);
}

TEST(SecondaryTest, SuccessorAdoptsTheProposal) { simulate_seeds(get_test_seeds(100, 0), simulate_lost_writer); }
TEST(SecondaryTest, ReceivesOnlySavedRecords) { simulate_seeds(get_test_seeds(100, 0), simulate_lost_secondary); }
TEST(SecondaryTest, RecoveryCopiesTheProposal) { simulate_seeds(get_test_seeds(100, 0), simulate_lost_disk); }
TEST(SecondaryTest, DirectoriesProveSavedRecords) { simulate_seeds(get_test_seeds(100, 0), simulate_power_loss); }

TEST(SecondaryTest, CatchesPlantedBugs) {
  const std::map<const char*, SeededRun> runs{{"adopt_without_proposal", simulate_lost_writer},
                                              {"accept_other_proposal", simulate_lost_writer},
                                              {"answer_secondary_without_notice", simulate_lost_secondary},
                                              {"recover_without_proposal", simulate_lost_disk}};
  for (const auto& [bug, simulate] : runs) {
    setenv("LOMOND_PLANTED_BUG", bug, 1);
    EXPECT_TRUE(find_unsafe_seed(simulate)) << bug;
  }
  unsetenv("LOMOND_PLANTED_BUG");
}

}  // namespace
}  // namespace lomond::journal
