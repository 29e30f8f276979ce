// Messages and simulated time of relayed steps and of reads, with healthy replicas and with one that is not.
#include <gtest/gtest.h>

#include "journal/journal_intervals.h"
#include "tests/simulation/journal/checked_relay.h"

namespace lomond::journal {
namespace {

constexpr std::uint64_t kStepCount = 300;
constexpr int kRelayNode = kReplicaCount;

// The relay prefers replica 0 as its standby.
struct RelayScenario : SimulatedCluster {
  RelayScenario() : SimulatedCluster(1, true) {
    for (ReplicaNode& replica : replicas) {
      replica.limits = {.block_size = 200, .segment_write_size = 600, .max_blocking_write_size = 0};
      replica.crash();
      replica.start();
    }
    simulator.run_for(200 * kMillisecond);
    run_sessions(1);
    clients[0].round_counts = {};
  }

  // Each further session is far ahead of the previous one. Returns their time.
  Duration run_sessions(int session_count) {
    for (int index = 0; index < session_count; ++index) {
      oracles.push_back({fmt::format("stream-{}", oracles.size())});
      relay.add_session(oracles.back(), {kStepCount, 200 * kMicrosecond, 1000.0 * index, 1});
    }
    return measure_wait([this] { return relay.get_session_count() == 0; });
  }

  // Returns the time of kStepCount reads of one record, one after the other.
  Duration run_reads() {
    Duration duration = 0;
    for (std::uint64_t count = 0; count < kStepCount; ++count) {
      const StreamReader reader(clients[0].group, oracles[0].name, 0, ReadMode::kFollow, 1);
      duration += measure_wait([&] { return reader.has_batch(); });
    }
    return duration;
  }

  Duration measure_wait(const std::function<bool()>& is_done) {
    const Timestamp start_time = simulator.get_time();
    EXPECT_TRUE(simulator.run_until(is_done, 60 * kSecond));
    return simulator.get_time() - start_time;
  }

  std::deque<StreamOracle> oracles;
  SimulatedRouter router{{&clients[0]}};
  CheckedRelay relay{simulator, router};
};

TEST(RoundsTest, SessionsShareRoundsToTwoReplicasAndTheThirdNeedsNoTransfer) {
  RelayScenario scenario;
  scenario.simulator.run_for(kSecond);
  const std::uint64_t transferred_count = get_counter("journal_transferred_records");
  scenario.run_sessions(6);
  const auto& counts = scenario.clients[0].round_counts;
  // Alone and to all replicas, these steps would take 18 messages.
  EXPECT_LT(counts[0] + counts[1] + counts[2], 3 * kStepCount);
  EXPECT_EQ(get_counter("journal_transferred_records"), transferred_count);
  scenario.simulator.run_for(kSecond);
  for (StreamOracle& oracle : scenario.oracles)
    EXPECT_EQ(CheckedDiskReader(scenario).check_copies(oracle), kReplicaCount);
}

TEST(RoundsTest, BesideALocalReplicaBothPeersGetEachRoundUnlessOneIsSlow) {
  RelayScenario scenario;
  scenario.replicas[1].max_disk_delay /= 10;
  const Duration standby_duration = scenario.run_sessions(1);
  scenario.clients[0].local_replica_index = 1;
  auto& counts = scenario.clients[0].round_counts = {};
  EXPECT_LT(scenario.run_sessions(1), standby_duration * 9 / 10);
  EXPECT_GT(std::ranges::min(counts), kStepCount * 3 / 4);

  scenario.replicas[2].max_disk_delay *= 20;
  counts = {};
  scenario.run_sessions(1);
  EXPECT_LT(counts[2], kStepCount / 4);
}

TEST(RoundsTest, SessionThatIsAheadSendsItsRoundsToOnePeer) {
  RelayScenario scenario;
  scenario.clients[0].local_replica_index = 1;
  scenario.replicas[1].max_disk_delay /= 10;
  scenario.relay.ahead_progress = 0.5;
  scenario.run_sessions(1);
  const auto& counts = scenario.clients[0].round_counts;
  EXPECT_LT(counts[0] + counts[2], kStepCount * 3 / 2);
}

TEST(RoundsTest, SessionThatSetsThePaceDoesNotWaitForTheTurnsOfOthers) {
  const auto measure_slowest_session = [](double ahead_progress) {
    RelayScenario scenario;
    scenario.relay.ahead_progress = ahead_progress;
    for (int index = 0; index < 6; ++index) {
      scenario.oracles.push_back({fmt::format("paced-{}", index)});
      const Duration turn_duration = (index == 0 ? 20 : 300) * kMicrosecond;
      scenario.relay.add_session(scenario.oracles.back(), {kStepCount * (index + 1), turn_duration, 1000.0 * index, 1});
    }
    const Duration duration = scenario.measure_wait([&] { return scenario.relay.get_session_count() < 6; });
    EXPECT_GT(scenario.oracles.back().get_length(), kStepCount / 3);
    return duration;
  };
  EXPECT_LT(measure_slowest_session(500), measure_slowest_session(0) - Duration{kStepCount} * 100 * kMicrosecond);
}

TEST(RoundsTest, ReplicasReportTheProgressOfSteadyStreamsRarely) {
  RelayScenario scenario;
  for (int index = 0; index < 3; ++index) {
    scenario.oracles.push_back({fmt::format("steady-{}", index)});
    scenario.relay.add_session(scenario.oracles.back(), {100 * kStepCount, 200 * kMicrosecond, 0, 1});
  }
  scenario.simulator.run_for(kSecond);
  for (ReplicaNode& replica : scenario.replicas) replica.gossip_count = 0;
  scenario.simulator.run_for(4 * kSecond);
  // A report to both peers at each tick would be 320 messages.
  for (const ReplicaNode& replica : scenario.replicas) EXPECT_LE(replica.gossip_count, 24);
}

// No later append tells the replicas that the record is committed.
TEST(RoundsTest, ReaderGetsTheLastRecordOfAnIdleWriterWithinTwoTicks) {
  RelayScenario scenario;
  StreamWriter writer(scenario.clients[1].group, "idle", false, 1, StreamWriter::Owner::kWriter);
  scenario.simulator.run_for(kSecond);
  for (std::uint64_t index = 0; index < 40; ++index) {
    writer.append_record(to_bytes("record"));
    scenario.clients[1].group.send_round();
    scenario.measure_wait([&] { return writer.is_on_all_replicas(); });
    scenario.simulator.run_for(static_cast<Duration>(index) * 3 * kMillisecond);
    const StreamReader reader(scenario.clients[2].group, "idle", index, ReadMode::kFollow);
    EXPECT_LT(scenario.measure_wait([&] { return reader.has_batch(); }), 2 * kReplicaTickPeriod) << index;
  }
}

// The last client has a shared disk. Its rounds are large enough to leave in parts.
TEST(RoundsTest, RoundsInPartsSurviveTheFailureOfEachReplica) {
  constexpr std::size_t kSessionCount = 80;
  constexpr std::uint64_t kSessionStepCount = 30;
  for (int failed_index = 0; failed_index < 2 * kReplicaCount; ++failed_index) {
    SCOPED_TRACE(failed_index);
    RelayScenario scenario;
    SimulatedRouter router{{&scenario.clients.back()}};
    CheckedRelay relay(scenario.simulator, router);
    for (std::size_t index = 0; index < kSessionCount; ++index) {
      scenario.oracles.push_back({fmt::format("local-{}", index)});
      relay.add_session(scenario.oracles.back(), {kSessionStepCount, 300 * kMicrosecond, 0, 1e-4 * (index + 1)});
    }
    scenario.measure_wait([&] { return scenario.oracles.back().get_length() >= kSessionStepCount / 4; });
    ReplicaNode& replica = scenario.replicas[failed_index % kReplicaCount];
    if (failed_index < kReplicaCount) {
      replica.crash();
    } else {
      replica.paused_until = scenario.simulator.get_time() + 3600 * kSecond;
    }
    scenario.measure_wait([&] { return relay.get_session_count() == 0; });
    for (std::size_t index = 1; index <= kSessionCount; ++index)
      EXPECT_EQ(scenario.oracles[index].get_length(), kSessionStepCount);
    EXPECT_GT(scenario.clients.back().partial_round_count, 0);
  }
}

TEST(RoundsTest, EarlyTurnsLoseNoReply) {
  RelayScenario scenario;
  SimulatedRouter router{{&scenario.clients.back()}};
  CheckedRelay relay(scenario.simulator, router);
  for (std::size_t index = 0; index < 4; ++index) {
    scenario.oracles.push_back({fmt::format("local-{}", index)});
    relay.add_session(scenario.oracles.back(), {kStepCount, 100 * kMicrosecond, 0, 1e-4});
  }
  scenario.measure_wait([&] { return relay.get_session_count() == 0; });
  EXPECT_EQ(scenario.oracles.back().get_length(), kStepCount);
  EXPECT_GT(relay.early_turn_count, kStepCount);
}

TEST(RoundsTest, TwoReplicasOfOneMachineCommitOnlyWithTheThird) {
  RelayScenario scenario;
  const Duration separate_duration = scenario.run_sessions(1);
  for (const int index : {1, 2}) {
    scenario.replicas[index].colocated_peer_index = 3 - index;
    scenario.replicas[index].crash();
    scenario.replicas[index].start();
  }
  scenario.simulator.run_for(kSecond);
  EXPECT_LT(scenario.run_sessions(1), 2 * separate_duration) << "commits waited for the standby's batches";

  StreamWriter writer(scenario.clients[1].group, "direct", false, 1, StreamWriter::Owner::kWriter);
  scenario.simulator.run_for(kSecond);
  scenario.replicas[0].paused_until = scenario.simulator.get_time() + 10 * kSecond;
  writer.append_record(to_bytes("record"));
  scenario.clients[1].group.send_round();
  const StreamReader reader(scenario.clients[2].group, "direct", 0, ReadMode::kFollow, 1);
  scenario.simulator.run_for(9 * kSecond);
  EXPECT_FALSE(writer.is_committed());
  EXPECT_FALSE(reader.has_batch());
  scenario.measure_wait([&] { return writer.is_committed() && reader.has_batch(); });
}

struct BulkScenario : RelayScenario {
  BulkScenario() {
    for (int index = 0; index < 6; ++index)
      writers.emplace_back(clients[1], oracles.emplace_back(StreamOracle{fmt::format("bulk-{}", index), true}), 1);
    simulator.run_for(kSecond);
  }

  // Commits a record in each stream, kSliceCount times. Returns the time that this takes.
  Duration commit_slices() {
    Duration duration = 0;
    for (int count = 0; count < kSliceCount; ++count) {
      for (CheckedWriter& writer : writers) writer.append_random_record();
      for (CheckedWriter& writer : writers) duration += measure_wait([&] { return writer.check_progress(); });
      simulator.run_for(20 * kMillisecond);
    }
    return duration;
  }

  static constexpr int kSliceCount = 20;
  std::deque<CheckedWriter> writers;
};

TEST(RoundsTest, BulkRecordsLeaveTheWriterOnce) {
  BulkScenario scenario;
  scenario.commit_slices();
  const auto& counts = scenario.clients[1].round_counts;
  EXPECT_LE(counts[0] + counts[1] + counts[2], scenario.writers.size() * BulkScenario::kSliceCount);
  scenario.simulator.run_for(kSecond);
  for (StreamOracle& oracle : scenario.oracles)
    EXPECT_EQ(CheckedDiskReader(scenario).check_copies(oracle), kReplicaCount);
}

TEST(RoundsTest, BulkRecordsWaitOnceForReplicasThatCannotForwardThem) {
  const std::map<std::string, std::function<void(BulkScenario&)>> faults{
      {"pause", [](BulkScenario& scenario) { scenario.replicas[1].paused_until = 3600 * kSecond; }},
      {"crash", [](BulkScenario& scenario) { scenario.replicas[1].crash(); }},
      {"no links between replicas", [](BulkScenario& scenario) {
         for (int index = 0; index < kReplicaCount; ++index)
           std::fill_n(scenario.simulator.is_blocked[index].begin(), kReplicaCount, true);
       }}};
  for (const auto& [name, inject_fault] : faults) {
    BulkScenario scenario;
    inject_fault(scenario);
    EXPECT_LT(scenario.commit_slices(), 3 * kForwardingTimeout) << name;
  }
}

// Each peer's disk needs far longer for its queue of transfers than a serving replica would wait.
void start_copy_from_slow_peers(BulkScenario& scenario) {
  for (int count = 0; count < 10; ++count) scenario.commit_slices();
  scenario.simulator.run_for(kSecond);
  for (ReplicaNode& replica : scenario.replicas) replica.transferred_record_count = 0;
  for (const int index : {1, 2}) scenario.replicas[index].max_disk_delay = 100 * kMillisecond;
  scenario.replicas[0].crash();
  scenario.replicas[0].disk->files = {};
  scenario.replicas[0].start();
}

TEST(RoundsTest, RecoveryCopiesEachRecordOnceAndUsesBothPeers) {
  BulkScenario scenario;
  start_copy_from_slow_peers(scenario);
  scenario.measure_wait([&] { return scenario.replicas[0].is_serving(); });
  const std::uint64_t record_count = kStepCount + 10 * BulkScenario::kSliceCount * scenario.writers.size();
  const auto [low_count, high_count] =
      std::minmax(scenario.replicas[1].transferred_record_count, scenario.replicas[2].transferred_record_count);
  EXPECT_LE(low_count + high_count, record_count * 21 / 20);
  EXPECT_GE(low_count, record_count / 4);
}

TEST(RoundsTest, RecoveryLeavesAPeerWhoseDiskStalls) {
  BulkScenario scenario;
  start_copy_from_slow_peers(scenario);
  scenario.measure_wait([&] { return scenario.replicas[1].transferred_record_count > 0; });
  scenario.replicas[1].disk_stalled_until = 3600 * kSecond;
  scenario.measure_wait([&] { return scenario.replicas[0].is_serving(); });
}

TEST(RoundsTest, UnhealthyReplicaSetsThePaceOfNeitherStepsNorReads) {
  RelayScenario healthy;
  const Duration step_duration = healthy.run_sessions(2);
  const Duration read_duration = healthy.run_reads();
  const std::map<std::string, std::function<void(RelayScenario&, int)>> faults{
      {"stalled disk",
       [](RelayScenario& scenario, int index) { scenario.replicas[index].disk_stalled_until = 3600 * kSecond; }},
      {"slow disk", [](RelayScenario& scenario, int index) { scenario.replicas[index].max_disk_delay *= 5; }},
      {"cut link", [](RelayScenario& scenario, int index) { scenario.simulator.is_blocked[kRelayNode][index] = true; }},
      {"crash", [](RelayScenario& scenario, int index) { scenario.replicas[index].crash(); }}};
  for (const auto& [name, inject_fault] : faults) {
    for (int index = 0; index < kReplicaCount; ++index) {
      SCOPED_TRACE(fmt::format("{} of replica {}", name, index));
      RelayScenario scenario;
      inject_fault(scenario, index);
      EXPECT_LT(scenario.run_sessions(2), step_duration * 3 / 2);
      EXPECT_LT(scenario.run_reads(), read_duration * 3 / 2);
    }
  }
}

}  // namespace
}  // namespace lomond::journal
