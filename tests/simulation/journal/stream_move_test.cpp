// Relays that move their streams between three groups, while other relays take the streams over.
#include <list>

#include "journal/journal_intervals.h"
#include "tests/simulation/journal/checked_relay.h"
#include "tests/simulation/journal/faulty_group.h"
#include "tests/simulation/journal/seeded_runs.h"
#include "tests/support/seeds.h"

namespace lomond::journal {
namespace {

constexpr std::size_t kGroupCount = 3;
constexpr std::size_t kMoveSeedCount = 60;

// Client i of each group belongs to the process of relay i.
struct GroupsScenario {
  explicit GroupsScenario(std::uint64_t seed) {
    for (std::size_t index = 0; index < kGroupCount; ++index)
      groups.emplace_back(seed * kGroupCount + index, true, index == 0 ? nullptr : &get_simulator());
    for (std::size_t index = 0; index < get_cluster(0).clients.size(); ++index) {
      std::vector<ClientNode*> clients;
      for (FaultyGroup& group : groups) clients.push_back(&group.get_cluster().clients[index]);
      relays.emplace_back(get_simulator(), routers.emplace_back(clients));
    }
    get_simulator().run_for(200 * kMillisecond);
  }

  SimulatedCluster& get_cluster(std::size_t group_index) { return groups[group_index].get_cluster(); }
  Simulator& get_simulator() { return get_cluster(0).simulator; }

  void wait_until(std::string_view condition, const std::function<bool()>& is_done) {
    const Timestamp deadline = get_simulator().get_time() + 60 * kSecond;
    while (!is_done()) {
      if (get_simulator().get_time() > deadline) throw Error("timeout while waiting until {}", condition);
      for (FaultyGroup& group : groups) {
        for (ReplicaNode& replica : group.get_cluster().replicas) group.restart_replica(replica);
      }
      get_simulator().run_for(10 * kMillisecond);
    }
  }

  void read_stream(StreamOracle& oracle) {
    CheckedReader reader(routers.back(), oracle, 0, ReadMode::kCommitted);
    wait_until("a reader ends", [&] { return reader.check_progress(); });
  }

  std::deque<StreamOracle> oracles{{"first"}, {"second"}};
  std::deque<FaultyGroup> groups;
  std::deque<SimulatedRouter> routers;
  std::deque<CheckedRelay> relays;
};

class RandomMoves : GroupsScenario {
 public:
  explicit RandomMoves(std::uint64_t seed) : GroupsScenario(seed), random_(seed) {}

  void run_phases() {
    run_fault_phase();
    wait_until("the sessions end", [this] {
      check_readers();
      return std::ranges::all_of(relays, [](const CheckedRelay& relay) { return relay.get_session_count() == 0; });
    });
    readers_.clear();
    for (StreamOracle& oracle : oracles) {
      read_stream(oracle);
      seal_stream(oracle);
      read_stream(oracle);
    }
    wait_until("the followers end", [this] {
      check_readers();
      return followers_.empty();
    });
  }

 private:
  template <typename Container>
  typename Container::reference draw_element(Container& container) {
    return container[random_.draw_below(container.size())];
  }

  void run_fault_phase() {
    std::vector<FaultyGroup::Fault> faults = groups[0].draw_faults();
    faults.insert(faults.end(), {&FaultyGroup::stall_disk, &FaultyGroup::cut_pair});
    const double fault_probability = 0.1 * random_.draw_fraction();
    const double takeover_probability = 0.02 + 0.2 * random_.draw_fraction();
    Simulator& simulator = get_simulator();
    for (const Timestamp end_time = simulator.get_time() + 1500 * kMillisecond; simulator.get_time() < end_time;) {
      simulator.run_for(simulator.draw_delay(30 * kMillisecond));
      check_readers();
      FaultyGroup& group = draw_element(groups);
      group.check_recovery();
      if (random_.draw_boolean(fault_probability)) (group.*draw_element(faults))();
      if (random_.draw_boolean(0.01)) group.save_disk_image();
      group.restart_replica(draw_element(group.get_cluster().replicas));
      if (random_.draw_boolean(takeover_probability)) add_session();
      if (random_.draw_boolean(0.02)) draw_element(relays).kill_first_session();
      if (random_.draw_boolean(0.05)) open_reader();
    }
  }

  void add_session() {
    const std::size_t index = random_.draw_below(relays.size());
    routers[index].local_groups = {random_.draw_below(kGroupCount)};
    if (random_.draw_boolean(0.3)) routers[index].local_groups.push_back(random_.draw_below(kGroupCount));
    relays[index].add_session(
        draw_element(oracles),
        {random_.draw_below(40), get_simulator().draw_delay(10 * kMillisecond) + kMicrosecond, 0, 1});
  }

  void open_reader() {
    const bool is_follower = random_.draw_boolean(0.3);
    std::list<CheckedReader>& readers = is_follower ? followers_ : readers_;
    if (readers.size() > 3) readers.pop_front();
    StreamOracle& oracle = draw_element(oracles);
    const std::uint64_t first_index = random_.draw_below(oracle.record_count + 1);
    readers.emplace_back(draw_element(routers), oracle, first_index,
                         is_follower ? ReadMode::kFollow : ReadMode::kCommitted);
  }

  void check_readers() {
    for (auto* readers : {&readers_, &followers_})
      readers->remove_if([](CheckedReader& reader) { return reader.check_progress(); });
  }

  void seal_stream(StreamOracle& oracle) {
    ChainWriter writer(routers[1], oracle.name, false, std::uint64_t{1} << 60, ChainWriter::Placement::kFixed);
    wait_until("the last writer takes over", [&] { return writer.get_phase() == ChainWriter::Phase::kWriting; });
    oracle.require_length("the last writer", writer.get_record_count(), oracle.get_length());
    writer.append_seal();
    writer.get_group().send_round();
    wait_until("the seal commits", [&] { return writer.is_committed(); });
    oracle.observe_length(writer.get_record_count(), true);
  }

  Random random_;
  std::list<CheckedReader> readers_;
  std::list<CheckedReader> followers_;
};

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
