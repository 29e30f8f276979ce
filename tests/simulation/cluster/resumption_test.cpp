// Runs of several launches: no sequence of failed launches, late machines and one damaged disk loses a commit.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/simulated_launch.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

struct ResumedRun : SimulatedLaunch {
  explicit ResumedRun(std::uint64_t seed = 1) : SimulatedLaunch(seed, 2, 3) {
    setup.timeouts.failure = 2 * kSecond;
    wait_for_replicas();
  }

  SimulatedMachine& get_replica_machine(NodeIndex replica) { return machines[get_latest().nodes[replica].machine]; }

  void wait_for_replicas() {
    const auto are_ready = [this] { return is_node_ready(0) && is_node_ready(1) && is_node_ready(2); };
    if (!run_until(are_ready, 20 * kSecond)) throw Error("the replicas are not ready: {}", get_latest().failure);
    run_for(kSecond);
  }

  void move_replica(NodeIndex replica) {
    SimulatedMachine& machine = get_replica_machine(replica);
    machine.power_off();
    wait_for_replicas();
    machine.start_agent();
    run_for(2 * kSecond);
  }

  void restart_machines() { std::ranges::for_each(machines, &SimulatedMachine::start_agent); }
};

void simulate_resumptions(std::uint64_t seed) {
  ResumedRun run(seed);
  const auto draw_replica = [&] { return static_cast<NodeIndex>(run.random.draw_below(kGroupSize)); };
  StoredLaunch other_directory = run.output_directory;
  for (int power_loss_count = 0; power_loss_count < 3; ++power_loss_count) {
    for (std::uint64_t move_count = run.random.draw_below(4); move_count > 0; --move_count) {
      run.move_replica(draw_replica());
      run.commit_record(draw_replica());
    }
    run.commit_record(draw_replica());
    run.restart_machines();
    if (run.random.draw_boolean(0.5)) {
      const NodeIndex replica = draw_replica();
      run.get_replica_machine(replica).record_counts.erase(replica);
      if (run.random.draw_boolean(0.5)) run.get_replica_machine(replica).stored = {};
    }
    for (std::uint64_t attempt_count = run.random.draw_below(3); attempt_count > 0; --attempt_count) {
      const double late_probability = run.random.draw_fraction();
      for (MachineIndex index = 0; index < run.machines.size(); ++index) {
        if (run.setup.machines[index].has_role(Role::kJournal) && run.random.draw_boolean(late_probability))
          run.machines[index].power_off();
      }
      if (run.start_launch()) run.run_for(static_cast<Duration>(run.random.draw_below(10 * kSecond)));
      run.restart_machines();
    }
    if (run.random.draw_boolean(0.3)) std::swap(run.output_directory, other_directory);
    const AssignmentNumber previous_version = run.get_latest().version;
    if (!run.start_launch()) throw Error("a launch with all machines has failed");
    if (run.get_latest().version <= previous_version) throw Error("version {} is used again", run.get_latest().version);
    run.wait_for_replicas();
  }
}

TEST(ResumptionTest, LosesNoCommit) {
  for (const std::uint64_t seed : get_test_seeds(100))
    EXPECT_NO_THROW(simulate_resumptions(seed)) << "reproduce with LOMOND_SEED_COUNT=1 LOMOND_FIRST_SEED=" << seed;
}

bool finds_lost_commit() {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    try {
      simulate_resumptions(seed);
    } catch (const ControlViolation& violation) {
      fmt::print("seed {}: {}\n", seed, violation.what());
      return true;
    } catch (const Error&) {
      continue;
    }
  }
  return false;
}

TEST(ResumptionTest, CatchesALaunchWithoutTheMachinesOfItsReplicas) {
  setenv("LOMOND_PLANTED_BUG", "launch_without_replicas", 1);
  EXPECT_TRUE(finds_lost_commit());
  unsetenv("LOMOND_PLANTED_BUG");
}

// Replica 1 has the only intact copy of the record.
void simulate_outage_beside_damaged_peer() {
  ResumedRun run;
  run.commit_record(2);
  run.machines[1].power_off();
  run.machines[0].record_counts.clear();
  run.machines[0].start_agent();
  run.run_for(20 * kSecond);
  EXPECT_EQ(run.get_latest().phase, RunPhase::kFailed);
  run.restart_machines();
  ASSERT_TRUE(run.start_launch());
  run.wait_for_replicas();
}

TEST(ResumptionTest, KeepsADiskThatARecoveringPeerMayNeed) {
  EXPECT_NO_THROW(simulate_outage_beside_damaged_peer());
  setenv("LOMOND_PLANTED_BUG", "move_beside_recovering_peer", 1);
  EXPECT_THROW(simulate_outage_beside_damaged_peer(), ControlViolation);
  unsetenv("LOMOND_PLANTED_BUG");
}

TEST(ResumptionTest, StartsNoMovedReplicaThatAPeersMachineHasNotStored) {
  ResumedRun run;
  run.machines[1].can_store_placement = false;
  run.machines[0].power_off();
  EXPECT_FALSE(run.run_until([&] { return run.is_node_ready(0); }, 30 * kSecond));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "journal2 cannot write placement.bin", run.get_latest().failure);
}

TEST(ResumptionTest, EndsWhenOnlyTwoReplicasWithOneAddressRemain) {
  SimulatedLaunch run(1, 2);
  run.setup.timeouts.failure = 2 * kSecond;
  for (const MachineIndex machine : {0U, 1U}) run.setup.machines[machine].shared_address = 1;
  run.run_for(5 * kSecond);
  run.machines[2].power_off();
  run.run_for(30 * kSecond);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "journal-0 and journal-1 are on one machine", run.get_latest().failure);
}

TEST(ResumptionTest, AbandonsOneDeadMachineButNotTwo) {
  ResumedRun run;
  run.move_replica(0);
  run.commit_record(2);
  run.restart_machines();
  run.machines[1].power_off();
  EXPECT_FALSE(run.start_launch());
  EXPECT_THROW(run.start_launch(std::vector<std::string>{"journal2", "journal3"}), InputError);
  ASSERT_TRUE(run.start_launch(std::vector<std::string>{"journal2"}));
  run.wait_for_replicas();
}

}  // namespace
}  // namespace lomond
