// Moves that nothing forces, and machines that join or leave.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/simulated_launch.h"

namespace lomond {
namespace {

constexpr MachineIndex kFirstWorker = SimulatedLaunch::kFirstWorker;
constexpr SessionAssignment kFirstSession{SessionPath::kLive, 0};

// Each session takes 10 steps per slice.
struct SteppingLaunch : SimulatedLaunch {
  explicit SteppingLaunch(std::size_t worker_count) : SimulatedLaunch(1, worker_count) {
    for (auto& [session, stream] : streams) stream.step_count = 10;
    run_for(3 * kSecond);
  }

  const ControlCounters& get_counters() const { return get_latest().counters; }

  // Includes a move that is in progress.
  std::size_t count_moves(SessionAssignment session) const {
    return std::ranges::count(get_latest().added_nodes, std::vector{session}, &NodeSpec::sessions);
  }

  bool remove_machine(MachineIndex machine) {
    machines[machine].is_leaving = true;
    return run_until([&] { return !machines[machine].peer; }, kMaxLeavingDuration);
  }
};

// Each session has two commits and 10 ms of computation per slice, as with a predictor.
struct ComputingLaunch : SteppingLaunch {
  explicit ComputingLaunch(double first_background_time) : SteppingLaunch(8) {
    for (auto& [session, stream] : streams) {
      stream.step_count = 2;
      stream.cpu_time = 0.01;
    }
    for (SimulatedMachine& machine : machines) machine.background_time = 0.02;
    machines[kFirstWorker].background_time = first_background_time;
    feed_time = 0.07;
  }

  std::size_t count_sessions(MachineIndex machine) const {
    return std::ranges::count(streams, machine, [&](const auto& entry) { return find_session_machine(entry.first); });
  }
};

TEST(MoveTest, RelievesACpuBoundMachineUntilItEndsWithTheOthers) {
  ComputingLaunch launch(0.05);
  launch.run_for(60 * kSecond);
  EXPECT_EQ(launch.count_sessions(kFirstWorker), 2);
  EXPECT_EQ(launch.get_counters().sessions_handed_over, 2);
}

TEST(MoveTest, LeavesABusyMachineAloneWhileItKeepsUpWithTheFeed) {
  ComputingLaunch launch(0.05);
  launch.feed_time = 0.12;
  launch.run_for(60 * kSecond);
  EXPECT_TRUE(launch.get_latest().added_nodes.empty());
}

TEST(MoveTest, MovesNothingBetweenEquallyCpuBoundMachines) {
  ComputingLaunch launch(0.02);
  launch.feed_time = 0;
  launch.run_for(60 * kSecond);
  EXPECT_TRUE(launch.get_latest().added_nodes.empty());
}

TEST(MoveTest, RelievesACpuBoundMachineOnlyOntoUnreservedOnes) {
  ComputingLaunch launch(0.05);
  for (NodeSpec& node : launch.setup.topology)
    node.reserves_machine = node.role == Role::kEngine && node.role_index > 1;
  launch.run_for(60 * kSecond);
  EXPECT_EQ(launch.count_sessions(kFirstWorker), 3);
  EXPECT_EQ(launch.count_sessions(kFirstWorker + 1), 5);
}

TEST(MoveTest, MovesTheComputingNeighborsOfAPinnedSessionThatWaitsForCommits) {
  ComputingLaunch launch(0.02);
  launch.streams[kFirstSession] = {.reproducible_count = 0, .step_count = 100};
  launch.run_for(60 * kSecond);
  EXPECT_EQ(launch.find_session_machine(kFirstSession), kFirstWorker);
  EXPECT_EQ(launch.count_sessions(kFirstWorker), 1);
}

TEST(MoveTest, LeavesEqualMachinesAlone) {
  SteppingLaunch launch(8);
  launch.run_for(30 * kSecond);
  EXPECT_TRUE(launch.get_latest().added_nodes.empty());
}

TEST(MoveTest, LeavesASpareIdle) {
  SimulatedLaunch launch(1, 2, 1);
  for (auto& [session, stream] : launch.streams) stream.step_count = 100;
  launch.run_for(30 * kSecond);
  EXPECT_TRUE(launch.get_latest().added_nodes.empty());
}

TEST(MoveTest, ChoosesVotersInDifferentZones) {
  SimulatedLaunch launch(1, 16);
  for (MachineIndex machine = 0; machine < launch.machines.size(); ++machine)
    launch.setup.machines[machine].zone = std::to_string(machine / 4);
  launch.run_for(3 * kSecond);
  ASSERT_TRUE(launch.start_launch());
  std::set<MachineIndex> zones;
  for (const MachineIndex voter : launch.get_latest().voters) zones.insert(voter / 4);
  EXPECT_EQ(zones.size(), 5);
}

TEST(MoveTest, MovesTheBusiestSessionToTheFastestMachineOnce) {
  SteppingLaunch launch(8);
  launch.streams[kFirstSession].step_count = 300;
  launch.machines[kFirstWorker].step_latency = 2e-3;
  launch.machines[kFirstWorker + 5].step_latency = 0.7e-3;
  const std::uint64_t record_count = launch.streams[kFirstSession].record_count;
  launch.run_for(60 * kSecond);
  EXPECT_EQ(launch.find_session_machine(kFirstSession), kFirstWorker + 5);
  for (const auto& [session, stream] : launch.streams) {
    // Only those that had the fastest machine make room.
    EXPECT_EQ(launch.count_moves(session), session == kFirstSession || session.strategy_index / 4 == 5 ? 1 : 0);
  }
  EXPECT_EQ(launch.get_counters().node_failovers, 0);
  const auto running_time =
      static_cast<Duration>(launch.streams[kFirstSession].record_count - record_count) * launch.kStep;
  EXPECT_GE(running_time, 59 * kSecond);
}

TEST(MoveTest, LateInARunLeavesOnlyAMachineThatStaysSlower) {
  SteppingLaunch launch(4);
  launch.streams[kFirstSession].step_count = 300;
  launch.run_for(300 * kSecond);
  launch.remaining_share = 0.6;
  launch.machines[kFirstWorker].step_latency = 1.5e-3;
  launch.run_for(10 * kSecond);
  EXPECT_EQ(launch.count_moves(kFirstSession), 0);
  launch.run_for(40 * kSecond);
  EXPECT_EQ(launch.count_moves(kFirstSession), 1);
  // Other sessions may make room for it, but none moves back and forth.
  for (const auto& [session, stream] : launch.streams) EXPECT_LE(launch.count_moves(session), 1);
}

TEST(MoveTest, StartsNoFollowerWhoseBooksWouldTakeUntilTheEnd) {
  for (const double remaining_share : {0.9, 0.3}) {
    SteppingLaunch launch(4);
    launch.remaining_share = remaining_share;
    launch.streams[kFirstSession].step_count = 300;
    launch.streams[kFirstSession].book_time = 0.2;
    launch.machines[kFirstWorker].step_latency = 2e-3;
    launch.run_for(20 * kSecond);
    EXPECT_EQ(launch.find_session_machine(kFirstSession) == kFirstWorker, remaining_share == 0.3);
  }
}

TEST(MoveTest, FollowsALoadThatShifts) {
  SteppingLaunch launch(4);
  for (const std::uint32_t first_index : {0U, 8U}) {
    for (auto& [session, stream] : launch.streams)
      stream.step_count = session.strategy_index / 2 == first_index / 2 ? 300 : 10;
    launch.run_for(20 * kSecond);
    EXPECT_NE(launch.find_session_machine({SessionPath::kLive, first_index}),
              launch.find_session_machine({SessionPath::kLive, first_index + 1}));
  }
}

TEST(MoveTest, PinsASessionThatItsFollowerDoesNotReproduce) {
  SteppingLaunch launch(6);
  launch.streams[kFirstSession].reproducible_count = 50;
  launch.machines[kFirstWorker].load.probe_time = 5;
  launch.run_for(30 * kSecond);
  EXPECT_EQ(launch.get_latest().pinned_sessions, std::vector{kFirstSession});
  for (std::uint32_t index = 0; index < 4; ++index)
    EXPECT_EQ(launch.find_session_machine({SessionPath::kLive, index}) == kFirstWorker, index == 0);
}

TEST(MoveTest, ResumesASessionWhoseSuccessorIsLostDuringThePause) {
  SteppingLaunch launch(6);
  launch.streams[kFirstSession].step_count = 300;
  launch.machines[kFirstWorker].step_latency = 2e-3;
  const std::vector<SessionMove>& moves = launch.get_latest().moves;
  ASSERT_TRUE(launch.run_until([&] { return !moves.empty() && moves[0].phase == MovePhase::kPausing; }, 20 * kSecond));
  launch.machines[launch.get_latest().nodes[moves[0].successor].machine].power_off();
  launch.run_for(4 * kSecond);
  const std::uint64_t record_count = launch.streams[kFirstSession].record_count;
  launch.run_for(kSecond);
  EXPECT_GT(launch.streams[kFirstSession].record_count, record_count);
  EXPECT_EQ(launch.find_session_machine(kFirstSession), kFirstWorker);
}

// The follower's machine stalls when the pause begins, and the last records before it are not reproducible.
void simulate_mismatch_before_the_pause() {
  SteppingLaunch launch(6);
  SimulatedStream& stream = launch.streams[kFirstSession];
  stream.step_count = 300;
  launch.machines[kFirstWorker].step_latency = 2e-3;
  launch.machines[kFirstWorker].link_delay = launch.kStep;
  const std::vector<SessionMove>& moves = launch.get_latest().moves;
  ASSERT_TRUE(launch.run_until([&] { return !moves.empty() && moves[0].phase == MovePhase::kPausing; }, 20 * kSecond));
  stream.reproducible_count = stream.record_count - 1;
  launch.machines[launch.get_latest().nodes[moves[0].successor].machine].paused_until = launch.now + kSecond;
  launch.run_for(5 * kSecond);
}

TEST(MoveTest, HandsOverOnlyWhatTheFollowerHasReproducedToTheLastRecord) {
  EXPECT_NO_THROW(simulate_mismatch_before_the_pause());
  setenv("LOMOND_PLANTED_BUG", "hand_over_before_verification", 1);
  EXPECT_THROW(simulate_mismatch_before_the_pause(), ControlViolation);
  unsetenv("LOMOND_PLANTED_BUG");
}

TEST(MoveTest, GivesAnAddedMachineLoadWithinTenSeconds) {
  SteppingLaunch launch(2);
  const MachineIndex added = launch.add_machine();
  const auto is_on_added = [&](const auto& entry) { return launch.find_session_machine(entry.first) == added; };
  EXPECT_TRUE(launch.run_until([&] { return std::ranges::any_of(launch.streams, is_on_added); }, 10 * kSecond));
}

TEST(MoveTest, ReplacesEveryMachineButTheSequencersWithoutAFailure) {
  SteppingLaunch launch(3);
  for (const MachineIndex machine : {0U, 1U, 2U, kFirstWorker, kFirstWorker + 1, kFirstWorker + 2}) {
    launch.add_machine();
    launch.run_for(3 * kSecond);
    launch.commit_record();
    ASSERT_TRUE(launch.remove_machine(machine)) << machine;
  }
  launch.run_for(30 * kSecond);
  EXPECT_EQ(launch.get_latest().phase, RunPhase::kRunning);
  EXPECT_TRUE(launch.are_all_nodes_ready());
  EXPECT_EQ(std::pair(launch.get_counters().machines_excluded, launch.get_counters().node_failovers),
            std::pair(0UL, 0UL));
  EXPECT_GE(launch.get_counters().sessions_handed_over, launch.streams.size());
}

std::set<MachineIndex> list_host_machines(const SimulatedLaunch& launch, std::uint32_t first_strategy_index) {
  const Configuration& latest = launch.get_latest();
  std::set<MachineIndex> machines;
  for (NodeIndex index = 0; index < latest.nodes.size(); ++index) {
    for (const SessionAssignment session : latest.list_sessions(launch.setup, index)) {
      if (session.strategy_index / 4 == first_strategy_index / 4 && latest.nodes[index].machine != kNoMachine)
        machines.insert(latest.nodes[index].machine);
    }
  }
  return machines;
}

TEST(MoveTest, GivesEachLeavingMachinesHostsToOneNewMachine) {
  SimulatedLaunch launch(1, 8);
  const MachineIndex first_added = launch.add_machine();
  const MachineIndex second_added = launch.add_machine();
  launch.run_for(3 * kSecond);
  launch.machines[kFirstWorker].is_leaving = launch.machines[kFirstWorker + 1].is_leaving = true;
  launch.run_for(5 * kSecond);
  const std::set<std::set<MachineIndex>> expected_machines{{first_added}, {second_added}};
  EXPECT_EQ((std::set{list_host_machines(launch, 0), list_host_machines(launch, 4)}), expected_machines);
  EXPECT_EQ(launch.get_latest().added_nodes.size(), 2);
  EXPECT_EQ(launch.get_latest().counters.sessions_handed_over, 8);
}

TEST(MoveTest, PrefersAReplacementInTheSameZone) {
  SimulatedLaunch launch(1, 4, 3);
  const MachineIndex expected_machine = kFirstWorker + 5;
  launch.setup.machines[kFirstWorker].zone = launch.setup.machines[expected_machine].zone = "a";
  launch.run_for(3 * kSecond);
  launch.machines[kFirstWorker].is_leaving = true;
  launch.run_for(5 * kSecond);
  EXPECT_EQ(list_host_machines(launch, 0), std::set{expected_machine});
}

TEST(MoveTest, LeavingMachineStartsNoSuccessorThatWouldMissTheDeadline) {
  for (const double position : {10, 10'000}) {
    SteppingLaunch launch(8);
    launch.streams[kFirstSession].book_time = 0.2;
    launch.machines[kFirstWorker].slowest_position = position;
    launch.run_for(kSecond);
    const Timestamp start_time = launch.now;
    EXPECT_TRUE(launch.remove_machine(kFirstWorker));
    EXPECT_LT(launch.now - start_time, 5 * kSecond);
    EXPECT_EQ(launch.get_counters().sessions_handed_over, position == 10 ? 4 : 0);
  }
}

TEST(MoveTest, ReleasesAMachineWhoseNodesHaveNoDestination) {
  SteppingLaunch launch(2);
  const Timestamp start_time = launch.now;
  EXPECT_TRUE(launch.remove_machine(0));
  EXPECT_LT(launch.now - start_time, 2 * kSecond);
}

TEST(MoveTest, StopsTheRunIfEveryMachineIsLeaving) {
  SteppingLaunch launch(4);
  for (SimulatedMachine& machine : launch.machines) machine.is_leaving = true;
  for (SimulatedMachine& machine : launch.machines) machine.peer->report_health();
  launch.run_for(2 * kSecond);
  EXPECT_EQ(launch.get_latest().phase, RunPhase::kStopped);
}

TEST(MoveTest, KeepsAControllerWhileItsVotersAreLostOneAfterAnother) {
  SteppingLaunch launch(12);
  for (int count = 0; count < 6; ++count) {
    const std::vector<MachineIndex>& voters = launch.get_latest().voters;
    launch.machines[*std::ranges::find_if(voters, [](MachineIndex voter) { return voter >= kFirstWorker; })]
        .power_off();
    launch.run_for(6 * kSecond);
    ASSERT_EQ(launch.count_controllers(), 1);
    for (const MachineIndex voter : voters) EXPECT_TRUE(launch.machines[voter].peer);
  }
}

TEST(MoveTest, SendsEachOfAThousandMachinesLittleForALostOne) {
  SimulatedLaunch launch(1, 996);
  launch.run_for(500 * kMillisecond);
  launch.patch_size = 0;
  launch.machines[500].power_off();
  launch.run_for(2500 * kMillisecond);
  EXPECT_EQ(launch.list_excluded_machines(), std::vector<MachineIndex>{500});
  EXPECT_LT(launch.patch_size / launch.machines.size(), encode_value(launch.get_latest()).size() / 20);
}

}  // namespace
}  // namespace lomond
