// A group that loses two disks for good, while writers live or die.
#include <gtest/gtest.h>

#include "base/counters.h"
#include "tests/simulation/journal/faulty_group.h"
#include "tests/simulation/journal/seeded_runs.h"
#include "tests/support/seeds.h"

namespace lomond::journal {
namespace {

using Phase = StreamWriter::Phase;

class RebuildSimulation : public FaultyGroup {
 public:
  explicit RebuildSimulation(std::uint64_t seed) : FaultyGroup(seed, seed % 2 == 1) {}

  void run_schedule() {
    for (int step = 0; step < 60; ++step) {
      run_writer(simulator_.draw_delay(200 * kMillisecond));
      inject_fault();
    }
    simulator_.run_for(kMaxFaultDuration);
    // The last writer must commit again, or stop so that another can.
    const std::uint64_t length = commit_length_;
    for (int count = 0; count < 100 && commit_length_ <= length; ++count) run_writer(200 * kMillisecond);
    if (commit_length_ <= length) throw Error("no writer commits after length={}", length);
  }

 private:
  void run_writer(Duration duration) {
    for (const Timestamp end_time = simulator_.get_time() + duration; simulator_.get_time() < end_time;) {
      for (ReplicaNode& replica : cluster_.replicas) {
        if (replica.is_serving()) replica.file_loss = {};
        restart_replica(replica);
      }
      if (!writer_ || writer_->get_phase() > Phase::kWriting) replace_writer();
      if (writer_->get_phase() == Phase::kWriting && writer_->is_committed() && random_.draw_boolean(0.5)) {
        writer_->append_record(encode_value(random_.draw_bits()));
        writer_->get_group().send_round();
      }
      simulator_.run_for(5 * kMillisecond);
    }
  }

  void replace_writer() {
    writer_.reset();
    client_index_ = random_.draw_below(cluster_.clients.size());
    writer_.emplace(cluster_.clients[client_index_].group, "a", false, ++epoch_number_, StreamWriter::Owner::kWriter);
    writer_->set_commit_handler([this](const RecordBatch&) { check_commit(); });
    is_takeover_checked_ = false;
  }

  void check_commit() {
    if (writer_->get_phase() != Phase::kWriting) return;
    const StreamWriter::Status status = writer_->get_status();
    if (!std::exchange(is_takeover_checked_, true)) {
      const bool has_commits = status.record_count >= commit_length_;
      has_lost_commits_ |= !has_commits;
      if (has_lost_commits_ && !status.may_have_lost_records)
        throw SafetyViolation("a writer adopts {} records without knowing of a loss", status.record_count);
      ++get_counter(!has_commits                   ? "simulated_takeovers_with_loss"
                    : status.may_have_lost_records ? "simulated_unconfirmed_takeovers"
                    : rebuild_count_ > 0           ? "simulated_confirmed_takeovers"
                                                   : "simulated_takeovers");
    }
    commit_length_ = writer_->get_commit_length();
  }

  void inject_fault() {
    switch (random_.draw_below(12)) {
      case 0:
        return replace_writer();
      case 1:
        return crash_replica();
      case 2:
        return reset_connection();
      case 3:
        return isolate_node();
      case 4:
        return cut_pair();
      case 5:
        return rebuild_group();
      default:
        return;
    }
  }

  void append_to_one_replica(std::size_t replica_index) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (index == replica_index) continue;
      block_messages(kReplicaCount + client_index_, index, kMaxFaultDuration);
      block_messages(replica_index, index, kMaxFaultDuration);
    }
    run_writer(kMaxFaultDuration / 4);
  }

  void rebuild_group() {
    if (!std::ranges::all_of(cluster_.replicas, &ReplicaNode::is_serving)) return;
    const std::size_t survivor_index = random_.draw_below(kReplicaCount);
    if (random_.draw_boolean(0.4)) {
      const bool has_replaced_end = random_.draw_boolean(0.5);
      if (has_replaced_end) append_to_one_replica(survivor_index);
      for (std::size_t index = 0; index < kNodeCount; ++index) block_messages(index, survivor_index, kMaxFaultDuration);
      if (random_.draw_boolean(0.5)) cluster_.replicas[survivor_index].crash();
      if (has_replaced_end) replace_writer();
      run_writer(kMaxFaultDuration / 4);
    }
    ++rebuild_count_;
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (index == survivor_index) continue;
      ReplicaNode& replica = cluster_.replicas[index];
      replica.crash();
      replica.disk->files = {};
      replica.file_loss.rebuild_number = rebuild_count_;
    }
    if (random_.draw_boolean(0.2)) writer_.reset();
    // The survivor closes its connections to the abandoned replicas before the new ones start.
    for (std::size_t index = 0; index < kReplicaCount; ++index) simulator_.is_blocked[index][survivor_index] = false;
    simulator_.run_for(50 * kMillisecond);
  }

  std::optional<StreamWriter> writer_;
  std::size_t client_index_ = 0;
  std::uint64_t epoch_number_ = 0;
  std::uint64_t rebuild_count_ = 0;
  std::uint64_t commit_length_ = 0;
  bool is_takeover_checked_ = false;
  bool has_lost_commits_ = false;
};

void simulate_rebuilds(std::uint64_t seed) { RebuildSimulation(seed).run_schedule(); }

TEST(RebuildTest, SuccessorFindsEveryCommitOrKnowsThatItMayNot) {
  constexpr std::uint64_t kSeedCount = 200;
  const std::vector<std::uint64_t> seeds = get_test_seeds(kSeedCount, 0);
  simulate_seeds(seeds, simulate_rebuilds);
  for (const char* name :
       {"journal_confirmed_extents", "journal_writers_with_lost_commits", "simulated_takeovers_with_loss",
        "simulated_unconfirmed_takeovers", "simulated_confirmed_takeovers"}) {
    fmt::print("{}={}\n", name, get_counter(name).load());
    EXPECT_TRUE(seeds.size() < kSeedCount || get_counter(name) > 0) << "no seed reached " << name;
  }
}

TEST(RebuildTest, CatchesPlantedBugs) {
  for (const char* bug : {"serve_without_rebuild_marker", "confirm_without_quorum", "confirm_unconfirmed_log"}) {
    setenv("LOMOND_PLANTED_BUG", bug, 1);
    EXPECT_TRUE(find_unsafe_seed(simulate_rebuilds)) << bug;
  }
  unsetenv("LOMOND_PLANTED_BUG");
}

TEST(RebuildTest, NeedsTheRulesForWritersFromBeforeARebuild) {
  for (const char* bug : {"adopt_log_from_before_rebuild", "accept_commits_from_before_rebuild"}) {
    setenv("LOMOND_PLANTED_BUG", bug, 1);
    EXPECT_DEATH(for (std::uint64_t seed = 0; seed < 1000; ++seed) simulate_rebuilds(seed), "below commit_length")
        << bug;
  }
  unsetenv("LOMOND_PLANTED_BUG");
}

}  // namespace
}  // namespace lomond::journal
