#include <gtest/gtest.h>

#include "tests/simulation/cluster/simulated_launch.h"

namespace lomond {
namespace {

using Machines = std::vector<MachineIndex>;

constexpr MachineIndex kHead = SimulatedLaunch::kHead;
constexpr MachineIndex kWorker = SimulatedLaunch::kFirstWorker;
constexpr NodeIndex kCoordinator = 3;
constexpr NodeIndex kSequencer = 4;

struct RunningLaunch : SimulatedLaunch {
  explicit RunningLaunch(std::size_t worker_count, std::size_t spare_count = 0)
      : SimulatedLaunch(1, worker_count, spare_count) {
    run_for(3 * kSecond);
    EXPECT_TRUE(are_all_nodes_ready());
  }

  // Of the first worker's strategies.
  std::set<MachineIndex> list_session_machines(SessionPath path) const {
    std::set<MachineIndex> indices;
    for (NodeIndex index = 0; index < get_latest().nodes.size(); ++index) {
      for (const SessionAssignment& session : get_latest().get_spec(setup, index).sessions) {
        if (session.path == path && session.strategy_index < 4) indices.insert(get_latest().nodes[index].machine);
      }
    }
    indices.erase(kNoMachine);
    return indices;
  }

  void finish_all_nodes() {
    for (SimulatedMachine& machine : machines) {
      for (auto& [index, node] : machine.nodes) node.is_done = true;
    }
    run_for(kSecond);
  }
};

TEST(ControllerTest, SpreadsALostWorkerAndRestartsNothingElse) {
  RunningLaunch launch(12);
  const Configuration before = launch.get_latest();
  launch.machines[kWorker].power_off();
  launch.run_for(2 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker});
  for (const SessionPath path : {SessionPath::kLive, SessionPath::kReplay})
    EXPECT_EQ(launch.list_session_machines(path).size(), 4);
  for (NodeIndex index = 0; index < before.nodes.size(); ++index)
    EXPECT_EQ(launch.get_latest().nodes[index].number != before.nodes[index].number,
              before.nodes[index].machine == kWorker);
}

TEST(ControllerTest, FinishesWithoutTheHeadOnceTheTapeIsJournalled) {
  RunningLaunch launch(2);
  ASSERT_TRUE(launch.machines[kHead].peer->is_controller());
  launch.machines[kHead].nodes[kSequencer].is_done = true;
  launch.run_for(kSecond);
  launch.machines[kHead].power_off();
  launch.run_for(2500 * kMillisecond);
  EXPECT_EQ(launch.get_latest().nodes[kSequencer].machine, kNoMachine);
  EXPECT_NE(launch.get_latest().nodes[kCoordinator].machine, kHead);
  launch.finish_all_nodes();
  EXPECT_EQ(launch.get_latest().phase, RunPhase::kFinished);
}

TEST(ControllerTest, NewControllerKnowsTheTapeTimeOfAFailure) {
  RunningLaunch launch(2);
  launch.machines[kHead].tape_time = 1000;
  launch.run_for(2 * kSecond);
  launch.machines[kHead].power_off();
  launch.run_for(5 * kSecond);
  EXPECT_EQ(launch.get_latest().incidents.at(0).time, 1000);
}

TEST(ControllerTest, WaitsForAMachineWithTheTape) {
  RunningLaunch launch(2);
  launch.setup.machines[kWorker].roles.push_back(Role::kSequencer);
  launch.machines[kWorker].has_tape = false;
  launch.machines[kHead].power_off();
  launch.run_for(launch.setup.timeouts.get_long_timeout() - 3 * kSecond);
  EXPECT_EQ(launch.get_latest().phase, RunPhase::kRunning);
  EXPECT_EQ(launch.get_latest().nodes[kSequencer].machine, kHead);
  launch.machines[kHead].start_agent();
  launch.run_for(3 * kSecond);
  EXPECT_TRUE(launch.is_node_ready(kSequencer));
}

TEST(ControllerTest, MovesTheSequencerToAMachineWithTheTapeButWithoutTheRole) {
  RunningLaunch launch(2);
  launch.machines[kWorker + 1].has_tape = true;
  launch.machines[kHead].power_off();
  launch.run_for(6 * kSecond);
  EXPECT_EQ(launch.get_latest().nodes[kSequencer].machine, kWorker + 1);
  EXPECT_TRUE(launch.is_node_ready(kSequencer));
}

TEST(ControllerTest, EndsTheRunIfTheOnlyMachineWithTheTapeDoesNotReturn) {
  RunningLaunch launch(2);
  launch.machines[kHead].power_off();
  launch.run_for(launch.setup.timeouts.get_long_timeout() + 5 * kSecond);
  EXPECT_EQ(launch.get_latest().phase, RunPhase::kFailed);
  EXPECT_NE(launch.get_latest().failure.find("the tape"), std::string::npos);
}

TEST(ControllerTest, EndsTheRunOnlyIfTwoDisksOfAGroupStayStalled) {
  RunningLaunch launch(2);
  for (const NodeIndex replica : {0U, 1U}) {
    EXPECT_EQ(launch.get_latest().phase, RunPhase::kRunning);
    launch.machines[replica].nodes.at(replica).disk_wait = launch.setup.timeouts.get_loss_timeout();
    launch.run_for(launch.setup.timeouts.get_return_timeout() - kSecond);
    EXPECT_EQ(launch.get_latest().phase, RunPhase::kRunning);
    launch.run_for(3 * kSecond);
  }
  EXPECT_EQ(launch.get_latest().phase, RunPhase::kFailed);
  EXPECT_NE(launch.get_latest().failure.find("waits for its disk"), std::string::npos);
}

TEST(ControllerTest, ExcludesOnlyTheCommonEndOfBrokenLinksAndAdmitsItLater) {
  RunningLaunch launch(8);
  for (const MachineIndex peer : {kWorker + 1, kWorker + 2, kWorker + 7}) launch.cut_link(kWorker + 5, peer);
  launch.run_for(2 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker + 5});
  launch.run_for(launch.setup.timeouts.get_long_timeout() + kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{});
}

TEST(ControllerTest, KeepsAWorkerThatReachesTwoReplicas) {
  RunningLaunch launch(4);
  launch.cut_link(kWorker + 3, 0);
  launch.run_for(30 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{});
  launch.cut_link(kWorker + 3, 1);
  launch.run_for(2 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker + 3});
}

TEST(ControllerTest, OutlastsAShortOutageBetweenManyWorkers) {
  RunningLaunch launch(10);
  for (MachineIndex first = 0; first < 5; ++first) {
    for (MachineIndex second = 5; second < 10; ++second) launch.cut_link(kWorker + first, kWorker + second);
  }
  launch.run_for(8 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{});
  launch.run_for(4 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines().size(), 5);
}

TEST(ControllerTest, StartsANewGroupDespiteACutBetweenItsMachines) {
  SimulatedLaunch launch(1, 2);
  launch.cut_link(0, 1);
  EXPECT_TRUE(launch.run_until([&] { return launch.are_all_nodes_ready(); }, 10 * kSecond));
}

TEST(ControllerTest, MovesAllButLateReplaysOffASlowMachine) {
  const std::vector<std::function<void(SimulatedMachine&)>> faults{
      [](SimulatedMachine& machine) { machine.load = {.idle_share = 0, .available_share = 0.2}; },
      [](SimulatedMachine& machine) { machine.load.probe_time = 5; },
      [](SimulatedMachine& machine) { machine.link_delay = 200 * kMillisecond; }};
  for (const auto& slow_down : faults) {
    RunningLaunch launch(6);
    const bool is_late = &slow_down == &faults.back();
    for (auto& [index, node] : launch.machines[kWorker].nodes) node.is_nearly_done = is_late;
    slow_down(launch.machines[kWorker]);
    launch.run_for(10 * kSecond);
    EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker});
    // Each phase of the handover waits for a slow link.
    if (&slow_down == &faults.back()) launch.run_for(4 * kSecond);
    EXPECT_FALSE(launch.list_session_machines(SessionPath::kLive).contains(kWorker));
    EXPECT_EQ(launch.list_session_machines(SessionPath::kReplay).contains(kWorker), is_late);
  }
}

TEST(ControllerTest, MovesWorkOffASlowMachineOnlyIfTheRunWouldWaitForIt) {
  RunningLaunch launch(6);
  launch.machines[kWorker + 1].slowest_position = 100;
  SimulatedMachine& slow = launch.machines[kWorker];
  slow.load.probe_time = 5;
  slow.slowest_position = slow.slowest_replay_position = 200;
  launch.run_for(10 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{});
  EXPECT_NEAR(slow.peer->get_pace().ahead_position, 112, 1e-9);

  launch.machines[kWorker + 1].slowest_position = 190;
  launch.run_for(10 * kSecond);
  EXPECT_FALSE(launch.list_session_machines(SessionPath::kLive).contains(kWorker));
  EXPECT_TRUE(launch.list_session_machines(SessionPath::kReplay).contains(kWorker));

  slow.slowest_position.reset();
  launch.machines[kWorker + 1].slowest_position = 300;
  launch.run_for(5 * kSecond);
  EXPECT_FALSE(launch.list_session_machines(SessionPath::kReplay).contains(kWorker));
}

TEST(ControllerTest, KeepsAMachineThatTheRunSaturates) {
  RunningLaunch launch(6);
  launch.machines[kWorker].load = {.idle_share = 0, .available_share = 0.5};
  launch.machines[kWorker].link_delay = 400 * kMillisecond;
  launch.run_for(60 * kSecond);
  EXPECT_EQ(launch.get_latest().counters.machines_excluded, 0);
}

TEST(ControllerTest, WaitsLongerForAMachineOnlyWhileManyAreOverloaded) {
  RunningLaunch launch(12);
  const auto pause_machine = [&](MachineIndex machine, std::size_t overloaded_count, Duration settle_time) {
    for (MachineIndex index = 0; index < launch.machines.size(); ++index)
      launch.machines[index].load.event_delay = index < overloaded_count ? 50 * kMillisecond : 0;
    launch.run_for(settle_time);
    launch.machines[machine].paused_until = launch.now + 5 * kSecond;
    launch.run_for(4 * kSecond);
    const Machines excluded_machines = launch.list_excluded_machines();
    launch.run_for(5 * kSecond);
    return excluded_machines;
  };
  EXPECT_EQ(pause_machine(kWorker, 7, kSecond), Machines{kWorker});
  EXPECT_EQ(pause_machine(kWorker + 1, 8, kSecond), Machines{});
  EXPECT_EQ(pause_machine(kWorker + 2, 0, 65 * kSecond), Machines{kWorker + 2});
}

TEST(ControllerTest, KeepsTheMinimumOverloadFactorWithoutAnIncident) {
  RunningLaunch launch(4);
  launch.setup.settings.min_overload_factor = 4;
  launch.run_for(60 * kSecond);
  launch.machines[kWorker].paused_until = launch.now + 5 * kSecond;
  launch.run_for(10 * kSecond);
  EXPECT_EQ(launch.get_latest().overload_factor, 4);
  EXPECT_TRUE(launch.get_latest().incidents.empty());
}

TEST(ControllerTest, ReplacesALostMachineDuringAnOverload) {
  RunningLaunch launch(12);
  for (SimulatedMachine& machine : launch.machines) machine.load.event_delay = kSecond;
  launch.run_for(kSecond);
  launch.machines[kWorker].power_off();
  launch.run_for(13 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker});
}

TEST(ControllerTest, SubtractsItsOwnDelayFromRoundTrips) {
  RunningLaunch launch(6);
  launch.machines[launch.get_latest().voters.front()].load.event_delay = 150 * kMillisecond;
  launch.machines[kWorker + 5].link_delay = 200 * kMillisecond;
  launch.run_for(20 * kSecond);
  EXPECT_EQ(launch.get_latest().counters.machines_excluded, 0);
  launch.machines[kWorker + 5].link_delay = 400 * kMillisecond;
  launch.run_for(20 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker + 5});
}

TEST(ControllerTest, TellsASlowMachineFromOneThatItsPacketsSaturate) {
  RunningLaunch launch(20);
  for (SimulatedMachine& machine : launch.machines)
    machine.load = {.idle_share = 0.8, .available_share = 0.85, .packet_rate = 1000};
  launch.machines[kWorker].load = {.idle_share = 0, .available_share = 0.1, .packet_rate = 6000};
  launch.machines[kWorker + 1].load = {.idle_share = 0, .available_share = 0.05, .packet_rate = 1000};
  launch.run_for(10 * kSecond);
  EXPECT_EQ(launch.list_excluded_machines(), Machines{kWorker + 1});
}

TEST(ControllerTest, GivesAFailingNodeOneMoreMachine) {
  RunningLaunch launch(4);
  constexpr NodeIndex kEngine = 5;
  for (const RunPhase expected : {RunPhase::kRunning, RunPhase::kFailed}) {
    launch.machines[launch.get_latest().nodes[kEngine].machine].nodes.at(kEngine).state = NodeState::kFailed;
    launch.run_for(2 * kSecond);
    EXPECT_EQ(launch.get_latest().phase, expected);
  }
}

TEST(ControllerTest, MovesNodesOffStalledDisks) {
  RunningLaunch launch(2, 1);
  launch.machines[kHead].nodes[kCoordinator].disk_wait = launch.setup.timeouts.get_silence_timeout();
  launch.machines[0].nodes[0].disk_wait = launch.setup.timeouts.get_loss_timeout();
  launch.run_for(3 * kSecond);
  EXPECT_EQ(launch.get_latest().nodes[0].machine, kWorker + 2);
  EXPECT_EQ(launch.get_latest().nodes[kCoordinator].machine, kWorker + 2);
  EXPECT_TRUE(launch.get_latest().unrecovered_replicas.empty());
}

TEST(ControllerTest, SendsFourMessagesPerMachineAndSecond) {
  RunningLaunch launch(126);
  launch.message_count = 0;
  launch.run_for(2 * kSecond);
  EXPECT_NEAR(static_cast<double>(launch.message_count), 130 * 4 * 2, 10);
}

}  // namespace
}  // namespace lomond
