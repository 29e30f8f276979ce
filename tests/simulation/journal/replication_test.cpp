#include <gtest/gtest.h>

#include "journal/writer_epoch.h"
#include "tests/simulation/journal/checked_clients.h"
#include "tests/simulation/journal/random_run.h"
#include "tests/simulation/journal/seeded_runs.h"
#include "tests/support/seeds.h"

namespace lomond::journal {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 300;

TEST(RandomRunTest, KeepsCommitsAndMakesProgress) {
  const std::vector<std::uint64_t> seeds = get_test_seeds(kDefaultSeedCount, 0);
  for (const CounterValue& counter : read_counters()) get_counter(counter.name) = 0;
  simulate_seeds(seeds, [](std::uint64_t seed) { simulate_random_run(seed); });
  for (const CounterValue& counter : read_counters()) fmt::print("{}={}\n", counter.name, counter.value);
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name :
       {"journal_adoption_timeouts", "journal_damaged_disks", "journal_epoch_retries", "journal_fenced_writers",
        "journal_incarnation_retries", "journal_log_rotations", "journal_read_failovers", "journal_reader_takeovers",
        "journal_recoveries", "journal_resend_requests", "journal_segment_file_truncations", "journal_tail_truncations",
        "journal_transferred_records", "simulated_interrupted_changes"}) {
    EXPECT_GT(get_counter(name), 0) << "no seed reached " << name;
  }
}

TEST(RandomRunTest, KeepsBatchedCommitsAndMakesProgress) {
  simulate_seeds(get_test_seeds(kDefaultSeedCount, 0),
                 [](std::uint64_t seed) { simulate_random_run(seed, AppendMode::kBatches); });
}

TEST(RandomRunTest, KeepsRelayedCommitsAndMakesProgress) {
  const std::vector<std::uint64_t> seeds = get_test_seeds(kDefaultSeedCount / 4, 0);
  for (const CounterValue& counter : read_counters()) get_counter(counter.name) = 0;
  simulate_seeds(seeds, [](std::uint64_t seed) { simulate_random_run(seed, AppendMode::kRelayed); });
  EXPECT_TRUE(get_counter("journal_forwarded_records") > 0 || seeds.size() < kDefaultSeedCount / 4);
}

TEST(RandomRunTest, FinishesWithAReplicaThatNeverReturns) {
  simulate_seeds(get_test_seeds(kDefaultSeedCount / 2, 0), [](std::uint64_t seed) {
    simulate_permanent_replica_loss(seed, seed % 2 == 0 ? AppendMode::kSingleRecords : AppendMode::kBatches);
  });
}

TEST(RandomRunTest, FinishesWithAStalledDiskOrCutLinks) {
  simulate_seeds(get_test_seeds(kDefaultSeedCount / 4, 0), simulate_gray_failure);
}

TEST(RandomRunTest, IgnoresAFenceRequestFromAReplacedConnection) {
  EXPECT_NO_THROW(simulate_permanent_replica_loss(1'010'810'373, AppendMode::kBatches));
}

TEST(RandomRunTest, IsDeterministic) {
  EXPECT_EQ(simulate_random_run(1), simulate_random_run(1));
  EXPECT_NE(simulate_random_run(1), simulate_random_run(2));
}

TEST(RandomRunTest, CatchesPlantedBugs) {
  for (const char* bug : {"acknowledge_before_flush", "commit_on_one_acknowledgement", "vote_before_recovery"}) {
    setenv("LOMOND_PLANTED_BUG", bug, 1);
    EXPECT_TRUE(find_unsafe_seed([](std::uint64_t seed) { simulate_random_run(seed); })) << bug;
  }
  setenv("LOMOND_PLANTED_BUG", "commit_on_one_acknowledgement", 1);
  EXPECT_TRUE(find_unsafe_seed([](std::uint64_t seed) { simulate_random_run(seed, AppendMode::kRelayed); }));
  unsetenv("LOMOND_PLANTED_BUG");
}

// A writer that has taken over an empty stream on all three replicas.
struct Scenario : SimulatedCluster {
  static constexpr int kWriterNode = kReplicaCount;

  explicit Scenario(std::uint64_t seed = 0, bool is_bulk = false) : SimulatedCluster(seed), oracle{"a", is_bulk} {
    simulator.run_for(200 * kMillisecond);
  }

  void block_messages_to(int receiver_index) {
    for (auto& is_blocked : simulator.is_blocked) is_blocked[receiver_index] = true;
  }

  bool wait_for_commit() {
    return simulator.run_until([this] { return writer.check_progress(); }, kSecond);
  }

  StreamOracle oracle;
  CheckedWriter writer{clients[0], oracle, 1};
};

TEST(ScenarioTest, DeliversNothingBeforeSecondFlush) {
  Scenario scenario;
  CheckedReader reader(scenario.clients[1], scenario.oracle, 0, ReadMode::kFollow);
  scenario.block_messages_to(1);
  scenario.block_messages_to(2);
  const SimulatedDisk::Files previous_files = scenario.replicas[0].disk->files;
  scenario.writer.append_random_record();
  EXPECT_FALSE(scenario.wait_for_commit());
  EXPECT_TRUE(scenario.replicas[0].disk->files != previous_files);
  EXPECT_FALSE(scenario.replicas[0].is_synchronized());
  scenario.replicas[0].crash();
  EXPECT_FALSE(scenario.wait_for_commit());
  reader.check_progress();
  CheckedDiskReader(scenario).check_copies(scenario.oracle);
  EXPECT_EQ(scenario.oracle.record_count, 0);

  scenario.simulator.is_blocked = {};
  scenario.simulator.run_for(kSecond);
  reader.check_progress();
  EXPECT_EQ(reader.get_next_index(), 1);
  EXPECT_TRUE(scenario.replicas[1].is_synchronized());
}

TEST(ScenarioTest, ReportsProgressOnRequestBeforeTheGossipPeriod) {
  Scenario scenario;
  scenario.simulator.run_for(kSecond);
  scenario.writer.append_random_record();
  ASSERT_TRUE(scenario.wait_for_commit());
  scenario.simulator.run_for(100 * kMillisecond);
  const auto count_synchronized = [&] {
    return std::ranges::count_if(scenario.replicas, &ReplicaNode::is_synchronized);
  };
  EXPECT_EQ(count_synchronized(), 0);
  for (ReplicaNode& replica : scenario.replicas) replica.report_progress();
  scenario.simulator.run_for(20 * kMillisecond);
  EXPECT_EQ(count_synchronized(), kReplicaCount);
}

TEST(ScenarioTest, EarlierAssignmentNeverFencesALaterOne) {
  Scenario scenario;
  CheckedWriter successor(scenario.clients[1], scenario.oracle, get_first_epoch_number(8));
  const auto wait_for_successor = [&] {
    return scenario.simulator.run_until([&] { return successor.check_progress(); }, kSecond);
  };
  ASSERT_TRUE(wait_for_successor());
  for (const std::uint64_t epoch_number : {std::uint64_t{1}, get_first_epoch_number(8) - 1}) {
    CheckedWriter predecessor(scenario.clients[0], scenario.oracle, epoch_number);
    scenario.simulator.run_for(kSecond);
    EXPECT_EQ(predecessor.writer.get_phase(), StreamWriter::Phase::kFenced);
    ASSERT_TRUE(successor.is_writing());
    successor.append_random_record();
    EXPECT_TRUE(wait_for_successor());
  }
}

TEST(ScenarioTest, CommitsAfterALateFenceRequestOfAReplacedConnection) {
  Scenario scenario;
  CheckedWriter successor(scenario.clients[1], scenario.oracle, 2);
  const auto deliver_requests = scenario.clients[1].replace_connection(0);
  scenario.simulator.run_for(kSecond);
  ASSERT_TRUE(successor.check_progress());
  scenario.replicas[2].crash();
  deliver_requests();
  successor.append_random_record();
  EXPECT_TRUE(scenario.simulator.run_until([&] { return successor.check_progress(); }, kSecond));
}

TEST(ScenarioTest, AdoptsAnotherLogIfNoPeerCanCopyTheGreatest) {
  Scenario scenario;
  scenario.writer.append_random_record();
  ASSERT_TRUE(scenario.wait_for_commit());
  auto& is_blocked = scenario.simulator.is_blocked;
  for (const int peer_index : {1, 2}) is_blocked[0][peer_index] = is_blocked[Scenario::kWriterNode][peer_index] = true;
  scenario.writer.append_random_record();
  ASSERT_FALSE(scenario.wait_for_commit());

  // Replica 0 alone has the last record, and answers every fence request first.
  scenario.simulator.max_network_delay = scenario.replicas[0].max_disk_delay = kMicrosecond;
  for (const int peer_index : {1, 2}) scenario.replicas[peer_index].max_disk_delay = 20 * kMillisecond;
  const std::uint64_t initial_timeout_count = get_counter("journal_adoption_timeouts");
  CheckedWriter successor(scenario.clients[1], scenario.oracle, 2);
  EXPECT_TRUE(scenario.simulator.run_until([&] { return successor.check_progress(); }, kSecond));
  EXPECT_EQ(get_counter("journal_adoption_timeouts"), initial_timeout_count + 1);
}

TEST(ScenarioTest, FollowerInBatchesPausesAndLeavesASilentReplica) {
  Scenario scenario;
  CheckedReader reader(scenario.clients[1], scenario.oracle, 0, ReadMode::kFollowInBatches);
  const auto count_records_after = [&](Duration duration) {
    scenario.simulator.run_for(duration);
    reader.check_progress();
    return reader.get_next_index();
  };
  EXPECT_EQ(count_records_after(20 * kSecond), 0);
  scenario.writer.append_random_record();
  EXPECT_EQ(count_records_after(300 * kMillisecond), 1);
  scenario.writer.append_random_record();
  EXPECT_EQ(count_records_after(500 * kMillisecond), 1);
  EXPECT_EQ(count_records_after(700 * kMillisecond), 2);
  scenario.block_messages_to(scenario.clients[1].group.read_replica_index);
  scenario.writer.append_random_record();
  EXPECT_EQ(count_records_after(4 * kSecond), 3);
}

TEST(ScenarioTest, DiscardsAcknowledgementOfReplicaThatLostItsDisk) {
  Scenario scenario;
  auto& is_blocked = scenario.simulator.is_blocked;
  scenario.block_messages_to(1);
  scenario.block_messages_to(2);
  scenario.writer.append_random_record();
  EXPECT_FALSE(scenario.wait_for_commit());

  // The writer does not notice that replica 0 restarts and recovers from peers that lack the record.
  is_blocked = {};
  is_blocked[0][Scenario::kWriterNode] = is_blocked[Scenario::kWriterNode][1] = is_blocked[Scenario::kWriterNode][2] =
      true;
  scenario.replicas[0].crash();
  scenario.replicas[0].disk->files = {};
  scenario.replicas[0].start();
  ASSERT_TRUE(scenario.simulator.run_until([&] { return scenario.replicas[0].is_serving(); }, kSecond));
  scenario.block_messages_to(0);
  scenario.block_messages_to(2);
  is_blocked[Scenario::kWriterNode][1] = false;
  EXPECT_FALSE(scenario.wait_for_commit());

  is_blocked = {};
  EXPECT_TRUE(scenario.wait_for_commit());
}

TEST(ScenarioTest, KeepsCommitsWhenPowerFailsInEachFileOperation) {
  const std::uint64_t initial_rotation_count = get_counter("journal_log_rotations");
  for (std::uint64_t variant = 0; variant < 4; ++variant) {
    for (std::uint64_t change_index = 0; change_index < 50; ++change_index) {
      Scenario scenario(variant, variant == 0);
      ReplicaNode& replica = scenario.replicas[0];
      scenario.block_messages_to(2);  // So every commit includes replica 0.
      replica.disk->changes_until_power_loss = change_index;
      for (int count = 0; count < 32 && replica.is_running(); ++count) {
        scenario.writer.append_random_record();
        scenario.wait_for_commit();
      }
      replica.shut_down();
      replica.disk->changes_until_power_loss = variant;
      replica.start();
      replica.crash();

      DiskScanner scanner(PayloadVerification::kAll);
      scanner.scan_files(*replica.disk);
      SCOPED_TRACE(fmt::format("variant={} change_index={}", variant, change_index));
      EXPECT_EQ(scanner.find_damage(*replica.disk), std::nullopt);
      EXPECT_GE(scanner.load_stream(*replica.disk, "a").state.record_count, scenario.oracle.record_count);
      EXPECT_GE(CheckedDiskReader(scenario).check_copies(scenario.oracle), 2);
    }
  }
  EXPECT_GT(get_counter("journal_log_rotations"), initial_rotation_count);
}

// Replicas that have crashed after kRecordCount commits, each of which has its own frame in `file`.
struct CrashedScenario : Scenario {
  static constexpr std::uint64_t kRecordCount = 5;

  CrashedScenario(std::uint64_t seed, FileId file) : Scenario(seed, file == kSegmentFile), file(file) {
    while (oracle.record_count < kRecordCount) {
      writer.append_random_record();
      wait_for_commit();
      simulator.run_for(100 * kMillisecond);
    }
    clients[0].crash();
    crash_replicas();
  }

  void crash_replicas() {
    for (ReplicaNode& replica : replicas) replica.crash();
  }

  void run_replicas(Duration duration) {
    for (ReplicaNode& replica : replicas) replica.start();
    simulator.run_for(duration);
  }

  void damage_record(int replica_index, std::uint64_t record_index) {
    SimulatedDisk& disk = *replicas[replica_index].disk;
    std::vector<std::uint64_t> byte_offsets;  // A random one in each frame.
    for (std::uint64_t offset = 0; const auto frame = read_frame(disk, file, offset);) {
      byte_offsets.push_back(offset + simulator.random.draw_below(frame->get_end_offset() - offset));
      offset = file == kSegmentFile ? frame->get_end_offset() : align_log_size(frame->get_end_offset());
    }
    disk.files[file][byte_offsets.at(byte_offsets.size() - kRecordCount + record_index)] ^= 1;
  }

  // Throws SafetyViolation if a replica reports a lost record, or if the stream is shorter.
  void expect_all_records() {
    CheckedWriter successor(clients[1], oracle, 2);
    ASSERT_TRUE(simulator.run_until([&] { return successor.check_progress(); }, 10 * kSecond));
    CheckedReader reader(clients[1], oracle, 0, ReadMode::kCommitted);
    EXPECT_TRUE(simulator.run_until([&] { return reader.check_progress(); }, 10 * kSecond));
  }

  FileId file;
};

TEST(SalvageTest, KeepsRecordsWhenEachReplicaIsDamagedAtAnotherOffset) {
  simulate_seeds(get_test_seeds(200, 0), [](std::uint64_t seed) {
    CrashedScenario scenario(seed, seed % 2 == 0 ? kSegmentFile : kEvenLogFile);
    Random& random = scenario.simulator.random;
    for (int index = 0; index < kReplicaCount; ++index)
      scenario.damage_record(index, (seed + index) % CrashedScenario::kRecordCount);
    for (std::uint64_t count = random.draw_below(4); count > 0; --count) {
      for (ReplicaNode& replica : scenario.replicas) replica.disk->changes_until_power_loss = random.draw_below(10);
      scenario.run_replicas(scenario.simulator.draw_delay(100 * kMillisecond));
      scenario.crash_replicas();
    }
    for (ReplicaNode& replica : scenario.replicas) replica.disk->changes_until_power_loss.reset();
    scenario.run_replicas(0);
    scenario.expect_all_records();
    scenario.simulator.run_for(kSecond);
    for (const ReplicaNode& replica : scenario.replicas) EXPECT_EQ(replica.disk->get_size(kSalvageFile), 0);
  });
}

TEST(SalvageTest, KeepsRecordsWhenASalvageFileIsDamaged) {
  simulate_seeds(get_test_seeds(100, 0), [](std::uint64_t seed) {
    CrashedScenario scenario(seed, seed % 2 == 0 ? kSegmentFile : kEvenLogFile);
    for (int index = 0; index < kReplicaCount; ++index) scenario.damage_record(index, index);
    for (ReplicaNode& replica : scenario.replicas) replica.start();
    scenario.crash_replicas();
    Bytes& file = scenario.replicas[seed % kReplicaCount].disk->files[kSalvageFile];
    ASSERT_FALSE(file.empty());
    const std::size_t offset = scenario.simulator.random.draw_below(file.size());
    file[offset] ^= 1;
    if (scenario.simulator.random.draw_boolean(0.5)) file.resize(offset);
    scenario.run_replicas(0);
    scenario.expect_all_records();
  });
}

TEST(SalvageTest, ReportsARecordThatEveryReplicaHasLostAndKeepsItsSuccessors) {
  for (const FileId file : {kSegmentFile, kEvenLogFile}) {
    CrashedScenario scenario(0, file);
    for (int index = 0; index < kReplicaCount; ++index) scenario.damage_record(index, 1);
    scenario.run_replicas(kSecond);
    const CheckedWriter successor(scenario.clients[1], scenario.oracle, 2);
    scenario.simulator.run_for(kSecond);
    EXPECT_EQ(successor.writer.get_phase(), StreamWriter::Phase::kLost);
    for (const ReplicaNode& replica : scenario.replicas) EXPECT_GT(replica.disk->get_size(kSalvageFile), 0);
  }
}

// A replica that has lost its disk copies the same records again, in any order of streams.
TEST(DiskScannerTest, DetectsARewrittenFileThatEndsWithTheSameUpdate) {
  DiskScanner scanner(PayloadVerification::kAfterManifest);
  for (const auto& names : {std::array{"a", "b", "c"}, std::array{"b", "a", "c"}}) {
    SimulatedDisk disk(0);
    std::uint64_t checksum = 0;
    for (const char* name : names) {
      Segment segment{{.stream = name, .state = {.is_bulk = true, .record_count = 1}}};
      segment.records.append_record(to_bytes("record"));
      checksum = append_segment_frame(disk.files[kSegmentFile], segment, checksum);
    }
    scanner.scan_files(disk);
    EXPECT_EQ(scanner.load_stream(disk, names[0]).get_blocks().at(0).offset, 0U);
  }
}

}  // namespace
}  // namespace lomond::journal
