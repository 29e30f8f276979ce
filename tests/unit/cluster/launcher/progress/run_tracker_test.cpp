#include "cluster/launcher/progress/run_tracker.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// Each sample is a time in seconds and the position of the only session.
RunStatus measure_stalls(const std::vector<std::pair<int, ReportedPosition>>& samples) {
  LaunchPlan plan;
  plan.cluster.record.spec.strategies.emplace_back().sim.strategy.name = "quoter";
  plan.setup.topology.push_back({"host-0", Role::kHost});
  plan.setup.topology[0].sessions.emplace_back();
  plan.setup.machines.emplace_back().name = "worker";
  Configuration configuration;
  configuration.nodes.emplace_back();
  RunTracker tracker(plan, configuration);
  for (const auto& [seconds, position] : samples) {
    MachineProgress progress;
    progress.nodes.emplace_back().session_positions.push_back(position);
    tracker.add_progress(0, progress, seconds * kSecond);
  }
  return {.session_timings = tracker.list_session_timings(), .long_stalls = tracker.list_long_stalls(100 * kSecond)};
}

std::uint64_t measure_longest_stall_ms(const std::vector<std::pair<int, ReportedPosition>>& samples) {
  return measure_stalls(samples).session_timings.at(0).counters.at(0).value;
}

TEST(RunTrackerTest, ListsTheLongestStallsWithTheirStartAndMachine) {
  std::vector<std::pair<int, ReportedPosition>> samples{{1, 0}, {3, 1}, {4, 1}, {8, 2}};
  for (int seconds = 9; seconds < 3000; ++seconds) samples.emplace_back(seconds, seconds);
  const std::vector<SessionStall> stalls = measure_stalls(samples).long_stalls;
  ASSERT_EQ(stalls.size(), 2000U);
  EXPECT_EQ(stalls[0].machine, "worker");
  EXPECT_EQ(stalls[0].start_time, 103 * kSecond);
  EXPECT_EQ(stalls[0].duration, 5 * kSecond);
  EXPECT_EQ(stalls[1].duration, 2 * kSecond);
}

TEST(RunTrackerTest, AwaitsTheThirdReplicaOnlyBriefly) {
  LaunchPlan plan;
  Configuration configuration;
  configuration.machines.emplace_back();
  MachineProgress progress;
  for (NodeIndex index = 0; index < 3; ++index) {
    plan.setup.topology.push_back({fmt::format("journal-{}", index), Role::kJournal});
    configuration.nodes.push_back({.machine = 0, .ports = NodePorts{}});
    progress.nodes.emplace_back().health = {.index = index,
                                            .state = index < 2 ? NodeState::kReady : NodeState::kStarting};
  }
  RunTracker tracker(plan, configuration);
  tracker.add_progress(0, progress, 5 * kSecond);
  EXPECT_FALSE(tracker.are_nodes_ready());
  tracker.add_progress(0, progress, 6 * kSecond);
  EXPECT_TRUE(tracker.are_nodes_ready());
}

TEST(RunTrackerTest, ProgressFollowsTheTradingPathsWhileAMovedReplayCatchesUp) {
  LaunchPlan plan;
  plan.setup.machines.emplace_back();
  plan.agents.emplace_back();
  Configuration configuration;
  configuration.machines.emplace_back();
  MachineProgress progress;
  for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim, SessionPath::kReplay}) {
    plan.setup.topology.push_back({.role = Role::kHost, .path = path, .holds_window = path == SessionPath::kLive});
    configuration.nodes.push_back({.machine = 0, .ports = NodePorts{}});
    progress.nodes.push_back({.health = {.index = static_cast<NodeIndex>(path)},
                              .progress = 0.015,
                              .slowest_strategy = std::string(get_name(path))});
  }
  RunTracker tracker(plan, configuration);
  RunStatus status{.elapsed_seconds = 1};
  const auto update_status = [&] {
    tracker.add_progress(0, progress, kSecond);
    tracker.update_status(status);
  };
  update_status();
  EXPECT_EQ(status.progress, 0.015);

  progress.nodes[0].progress = 0.35;
  progress.nodes[1].progress = 0.4;
  progress.nodes[2].health.assignment = ++configuration.nodes[2].number;
  progress.nodes[2].progress = 0;
  update_status();
  EXPECT_DOUBLE_EQ(status.progress, 0.315);
  EXPECT_EQ(status.slowest_strategy, "live");
  EXPECT_EQ(tracker.find_slowest_live_node().progress, 0.35);

  for (const NodeIndex index : {0, 1})
    progress.nodes[index] = {.health = {.index = index, .is_done = true}, .progress = 1};
  progress.nodes[2].progress = 0.5;
  update_status();
  EXPECT_DOUBLE_EQ(status.progress, 0.95);
  EXPECT_EQ(status.slowest_strategy, "replay");
}

TEST(RunTrackerTest, ProgressIgnoresTheFollowerOfAHandover) {
  LaunchPlan plan;
  plan.setup.machines.emplace_back();
  plan.agents.emplace_back();
  plan.setup.topology.assign(2, {.role = Role::kHost, .path = SessionPath::kLive, .holds_window = true});
  Configuration configuration{.machines = {{}}, .moves = {{.source = 0, .successor = 1}}};
  configuration.nodes.assign(2, {.machine = 0, .ports = NodePorts{}});
  RunTracker tracker(plan, configuration);
  tracker.add_progress(0, {.nodes = {{.progress = 0.4}, {.health = {.index = 1}, .progress = 0.01}}}, kSecond);
  RunStatus status{.elapsed_seconds = 1};
  tracker.update_status(status);
  EXPECT_EQ(status.progress, 0.4);
}

TEST(RunTrackerTest, ProgressIgnoresALateStarterUntilTheOthersPassItsStartTime) {
  LaunchPlan plan;
  plan.setup.machines.emplace_back();
  plan.agents.emplace_back();
  plan.cluster.record.spec.strategies.emplace_back().live.strategy.start_time = 100;
  plan.setup.topology.assign(2, {.role = Role::kHost, .path = SessionPath::kLive, .holds_window = true});
  plan.setup.topology[1].sessions.push_back({SessionPath::kLive, 0});
  Configuration configuration{.machines = {{}}};
  configuration.nodes.assign(2, {.machine = 0, .ports = NodePorts{}});
  RunTracker tracker(plan, configuration);
  MachineProgress progress{.nodes = {{.progress = 0.2}, {.health = {.index = 1}, .slowest_strategy = "late"}}};
  RunStatus status{.elapsed_seconds = 1};
  for (const Timestamp time : {99, 100}) {
    progress.nodes[0].tape_time = time;
    tracker.add_progress(0, progress, kSecond);
    tracker.update_status(status);
    EXPECT_EQ(status.progress, 0.2);
    EXPECT_EQ(status.slowest_strategy, time < 100 ? "" : "late");
  }
}

TEST(RunTrackerTest, ProgressCountsMessagesOnceTheSequencerKnowsTheirTotal) {
  LaunchPlan plan;
  plan.setup.machines.emplace_back();
  plan.agents.emplace_back();
  plan.setup.topology = {{.role = Role::kSequencer}, {.role = Role::kHost, .holds_window = true}};
  Configuration configuration{.machines = {{}}};
  configuration.nodes.assign(2, {.machine = 0, .ports = NodePorts{}});
  RunTracker tracker(plan, configuration);
  MachineProgress progress{.nodes = {{}, {.health = {.index = 1}, .progress = 0.45, .message_count = 500}}};
  RunStatus status{.elapsed_seconds = 1};
  for (const std::uint64_t total_count : {0U, 1000U}) {
    progress.nodes[0].message_count = total_count;
    tracker.add_progress(0, progress, kSecond);
    tracker.update_status(status);
    EXPECT_EQ(status.progress, total_count == 0 ? 0.45 : 0.5);
  }
}

TEST(RunTrackerTest, MeasuresAStallAfterTheFirstPosition) {
  EXPECT_EQ(measure_longest_stall_ms({{1, 0}, {5, 30}}), 4000U);
}

TEST(RunTrackerTest, IgnoresTheWaitForALateStartTime) {
  EXPECT_EQ(measure_longest_stall_ms({{1, std::nullopt}, {2, std::nullopt}, {9, 20}, {10, 21}}), 1000U);
}

TEST(RunTrackerTest, CountsWorkThatARestartRepeatsAsPartOfTheStall) {
  EXPECT_EQ(measure_longest_stall_ms({{1, 8}, {3, std::nullopt}, {4, 6}, {5, 8}, {6, 9}}), 5000U);
}

}  // namespace
}  // namespace lomond
