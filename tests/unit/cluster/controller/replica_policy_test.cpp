// Where the controller moves replicas, and what it restarts after a group has lost commits.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/controller/controller.h"
#include "cluster/controller/first_configuration.h"

namespace lomond {
namespace {

using Indices = std::set<std::uint32_t>;

// Machine n has replica n, and the `live` host of strategy n, which starts in the group of its machine. Its `replay`
// host is three machines further. Group 0 also has the feed. Nodes are ready as soon as they have ports.
class ReplicaPolicyTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kWorkerCount = 9;
  static constexpr MachineIndex kHead = kWorkerCount;
  static constexpr NodeIndex kCoordinator = kWorkerCount;
  static constexpr NodeIndex kSequencer = kCoordinator + 1;
  static constexpr NodeIndex kLiveHost = kSequencer + 1;
  static constexpr NodeIndex kReplayHost = kLiveHost + kWorkerCount;

  ReplicaPolicyTest() {
    setup_.streams = {.sequencer_group_count = 1};
    for (MachineIndex machine = 0; machine < kWorkerCount; ++machine) {
      setup_.machines.push_back({.name = fmt::format("worker{}", machine), .roles = {Role::kJournal, Role::kHost}});
      setup_.machines.back().zone = std::to_string(machine % 3);
      add_node({.role = Role::kJournal}, machine);
      setup_.streams->first_groups.push_back({machine / 3, 0, (machine + 3) % kWorkerCount / 3});
    }
    setup_.machines.push_back({.name = "head", .roles = {Role::kCoordinator, Role::kSequencer}});
    for (const Role role : {Role::kCoordinator, Role::kSequencer}) add_node({.role = role}, kHead);
    for (const SessionPath path : {SessionPath::kLive, SessionPath::kReplay}) {
      const bool is_live = path == SessionPath::kLive;
      for (std::uint32_t index = 0; index < kWorkerCount; ++index)
        add_node({"", Role::kHost, index, path, {{path, index}}, is_live}, (index + (is_live ? 0 : 3)) % kWorkerCount);
    }
    configuration_.machines.assign(setup_.machines.size(), {.incarnation = 1});
    configuration_.voters = {kHead};
    healths_.resize(setup_.machines.size());
    controller_.emplace(setup_, 0);
    run_for(kSecond);
  }

  void add_node(NodeSpec spec, MachineIndex machine) {
    setup_.topology.push_back(std::move(spec));
    configuration_.nodes.push_back({machine, configuration_.version});
  }

  void run_for(Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += kControlTickInterval) {
      for (MachineIndex machine = 0; machine < healths_.size(); ++machine) {
        if (!dead_machines_.contains(machine))
          controller_->handle_report(machine, {.incarnation = 1, .health = make_health(machine)}, now_);
      }
      configuration_ = controller_->plan_configuration(configuration_, now_).value_or(configuration_);
      max_unrecovered_count_ = std::max(max_unrecovered_count_, configuration_.unrecovered_replicas.size());
    }
  }

  MachineHealth make_health(MachineIndex machine) const {
    MachineHealth health = healths_[machine];
    if (!unwritable_machines_.contains(machine)) health.saved_placement_version = configuration_.placement_version;
    for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
      const NodeAssignment& node = configuration_.nodes[index];
      if (node.machine != machine) continue;
      const bool is_ready = node.ports && !recovering_replicas_.contains(index);
      health.nodes.push_back({index, node.number, {}, is_ready ? NodeState::kReady : NodeState::kStarting});
      if (disk_waits_.contains(machine) && index < kCoordinator)
        health.nodes.back().disk_wait = disk_waits_.at(machine);
      health.nodes.back().is_done = done_nodes_.contains(index) && node.number == get_first_assignment(1);
    }
    return health;
  }

  // Returns the nodes from first_index on that get a new assignment within `duration`.
  Indices list_restarts(Duration duration, NodeIndex first_index = kCoordinator) {
    const AssignmentNumber version = configuration_.version;
    run_for(duration);
    Indices indices;
    for (NodeIndex index = first_index; index < configuration_.nodes.size(); ++index) {
      if (configuration_.nodes[index].number > version) indices.insert(index);
    }
    return indices;
  }

  Indices list_group_machines(std::uint32_t group_index) const {
    Indices machines;
    for (NodeIndex index = 0; index < kGroupSize; ++index)
      machines.insert(configuration_.nodes[kGroupSize * group_index + index].machine);
    return machines;
  }

  Indices list_rebuilt_groups() const {
    return {configuration_.rebuilt_groups.begin(), configuration_.rebuilt_groups.end()};
  }

  void expect_three_copies() const {
    EXPECT_EQ(configuration_.phase, RunPhase::kRunning) << configuration_.failure;
    EXPECT_TRUE(configuration_.unrecovered_replicas.empty());
    for (std::uint32_t group_index = 0; group_index < 3; ++group_index) {
      Indices machines = list_group_machines(group_index);
      std::erase_if(machines, [this](MachineIndex machine) { return dead_machines_.contains(machine); });
      EXPECT_EQ(machines.size(), kGroupSize) << "group_index=" << group_index;
    }
  }

  LaunchSetup setup_;
  Configuration configuration_{.version = get_first_assignment(1)};
  std::optional<Controller> controller_;
  std::vector<MachineHealth> healths_;
  Indices dead_machines_;
  Indices unwritable_machines_;
  Indices recovering_replicas_;
  Indices done_nodes_;
  std::map<MachineIndex, Duration> disk_waits_;  // Of the machine's replicas.
  Timestamp now_ = 0;
  std::size_t max_unrecovered_count_ = 0;
  const Duration loss_timeout_ = setup_.timeouts.get_loss_timeout();
};

TEST_F(ReplicaPolicyTest, RestoresTheCopiesOfSilentMachinesAtOnce) {
  dead_machines_ = {1, 4, 7};
  run_for(setup_.timeouts.get_silence_timeout() + kSecond);
  expect_three_copies();
  run_for(loss_timeout_);
  EXPECT_EQ(list_rebuilt_groups(), Indices{});
}

TEST_F(ReplicaPolicyTest, SpreadsTheCopiesOverMachinesWhoseHostsHaveFinished) {
  done_nodes_ = {kLiveHost + 8, kReplayHost + 5};
  for (MachineSpec& machine : setup_.machines) machine.zone.clear();
  dead_machines_ = {0, 3};
  run_for(setup_.timeouts.get_silence_timeout() + kSecond);
  EXPECT_EQ(configuration_.nodes[0].machine, 8);
  EXPECT_NE(configuration_.nodes[3].machine, 8);
}

TEST_F(ReplicaPolicyTest, ReturnsASurplusReplicaToAMachineThatRunsSessionsAgain) {
  dead_machines_ = {4};
  run_for(5 * kSecond);
  dead_machines_ = {};
  run_for(5 * kSecond);
  EXPECT_FALSE(list_group_machines(1).contains(4));
  configuration_.nodes[kLiveHost + 4].machine = 4;
  run_for(kSecond);
  EXPECT_EQ(list_group_machines(1), (Indices{3, 4, 5}));
  EXPECT_EQ(list_restarts(loss_timeout_, 0), Indices{});
}

TEST_F(ReplicaPolicyTest, LeavesDisksThatFillTogetherOneAtATime) {
  for (MachineHealth& health : healths_) health.disk_size = health.free_disk_size = std::uint64_t{100} << 30;
  for (const MachineIndex machine : {0, 1, 2}) healths_[machine].free_disk_size /= 20;
  run_for(3 * kSecond);
  expect_three_copies();
  EXPECT_GT(*list_group_machines(0).begin(), 2U);
  EXPECT_EQ(max_unrecovered_count_, 1U);
}

TEST_F(ReplicaPolicyTest, StaysIfAllDisksAreLow) {
  for (MachineHealth& health : healths_) health = {.disk_size = 1 << 30, .free_disk_size = 1 << 20};
  EXPECT_EQ(list_restarts(loss_timeout_, 0), Indices{});
}

TEST_F(ReplicaPolicyTest, RecomputesNothingIfAWholeGroupReturnsInTime) {
  dead_machines_ = {3, 4, 5};
  run_for(loss_timeout_ - 2 * kSecond);
  EXPECT_EQ(list_group_machines(1), (Indices{3, 4, 5}));
  dead_machines_ = {3};
  run_for(loss_timeout_);
  expect_three_copies();
  EXPECT_EQ(list_rebuilt_groups(), Indices{});
}

TEST_F(ReplicaPolicyTest, AbandonsNoDiskIfThePeersFallSilentASecondLater) {
  healths_[kHead].awaited_nodes = {3};
  dead_machines_ = {3};
  run_for(kSecond);
  dead_machines_ = {3, 4, 5};
  run_for(5 * kSecond);
  EXPECT_EQ(list_group_machines(1), (Indices{3, 4, 5}));
}

TEST_F(ReplicaPolicyTest, RebuildsAGroupAtOnceAndRestartsOnlyTheFollowersOfItsWriters) {
  // The sessions of the lost machines can move to no machine of the group.
  setup_.machines[5].roles = {Role::kJournal};
  dead_machines_ = {3, 4};
  EXPECT_EQ(list_restarts(setup_.timeouts.get_silence_timeout() + kSecond),
            (Indices{kLiveHost + 3, kLiveHost + 4, kReplayHost, kReplayHost + 1, kReplayHost + 3, kReplayHost + 4,
                     kReplayHost + 5}));
  expect_three_copies();
  EXPECT_TRUE(list_group_machines(1).contains(5));
  EXPECT_EQ(list_rebuilt_groups(), Indices{1});
}

TEST_F(ReplicaPolicyTest, RebuiltGroupStartsOnlyAfterMostVotersHaveStoredThePlacement) {
  setup_.machines.push_back(setup_.machines[kHead]);
  configuration_.machines.push_back({.incarnation = 1});
  healths_.emplace_back();
  controller_.emplace(setup_, now_);
  configuration_.voters = {0, kHead, kHead + 1};
  unwritable_machines_ = {kHead, kHead + 1};
  dead_machines_ = {3, 4};
  run_for(5 * kSecond);
  EXPECT_EQ(list_rebuilt_groups(), Indices{1});
  EXPECT_FALSE(configuration_.nodes[3].ports || configuration_.nodes[4].ports);
  unwritable_machines_ = {kHead};
  run_for(kSecond);
  expect_three_copies();
}

TEST_F(ReplicaPolicyTest, FormerVotersStayUntilMostOfThemHaveStoredTheNewOnes) {
  configuration_.voters = {0, 4, kHead};
  unwritable_machines_ = {kHead};
  dead_machines_ = {4};
  run_for(5 * kSecond);
  EXPECT_EQ(configuration_.former_voters, (std::vector<MachineIndex>{0, 4, kHead}));
  unwritable_machines_ = {};
  run_for(kSecond);
  EXPECT_TRUE(configuration_.former_voters.empty());
}

TEST_F(ReplicaPolicyTest, WriterThatOutlivesARebuildChecksItsSealsBeforeTheRunEnds) {
  dead_machines_ = {3, 4};
  run_for(5 * kSecond);
  done_nodes_ = {kLiveHost + 5, kLiveHost + 8};
  EXPECT_EQ(list_restarts(kSecond), Indices{kLiveHost + 5});
  EXPECT_EQ(list_restarts(loss_timeout_), Indices{});
}

TEST_F(ReplicaPolicyTest, RestartsTheWindowsSubscribersOnlyWithTheCoordinator) {
  setup_.has_multicast_feed = true;
  dead_machines_ = {0, 1};
  const Indices restarts = list_restarts(5 * kSecond);
  EXPECT_FALSE(restarts.contains(kCoordinator) || restarts.contains(kSequencer) || restarts.contains(kLiveHost + 8));
  dead_machines_.insert(kHead);
  EXPECT_TRUE(list_restarts(5 * kSecond).contains(kLiveHost + 8));
}

TEST_F(ReplicaPolicyTest, ResumptionCompletesAnInterruptedRebuildAndKeepsItsDirectories) {
  LaunchRequest request{.launch = 2, .stored = configuration_.get_placement(setup_)};
  request.incarnations.assign(setup_.machines.size(), 1);
  for (const NodeAssignment& node : configuration_.nodes) request.planned_machines.push_back(node.machine);
  request.stored->unrecovered_replicas = {0, 3, 4};
  configuration_ = plan_first_configuration(setup_, request);
  EXPECT_EQ(list_rebuilt_groups(), Indices{1});
  for (const NodeIndex replica : request.stored->unrecovered_replicas) {
    EXPECT_EQ(configuration_.nodes[replica].accepts_lost_commits, replica != 0);
    EXPECT_EQ(configuration_.nodes[replica].move_number, 0U);
  }
}

TEST_F(ReplicaPolicyTest, LeavesAStalledDiskAtOnce) {
  disk_waits_[4] = setup_.timeouts.get_silence_timeout();
  run_for(kSecond);
  expect_three_copies();
  EXPECT_FALSE(list_group_machines(1).contains(4));
}

TEST_F(ReplicaPolicyTest, RebuildsAGroupWhoseSecondMachineIsLostDuringARecovery) {
  recovering_replicas_ = {3};
  dead_machines_ = {3};
  run_for(8 * kSecond);
  recovering_replicas_ = dead_machines_ = {3, 4};
  run_for(loss_timeout_ + kSecond);
  EXPECT_TRUE(configuration_.nodes[4].accepts_lost_commits);
  recovering_replicas_ = {};
  run_for(kSecond);
  expect_three_copies();
  EXPECT_FALSE(configuration_.nodes[4].accepts_lost_commits);
}

TEST_F(ReplicaPolicyTest, RestartsASessionThatHasOnlyPassedThroughTheGroup) {
  for (const MachineIndex machine : {6, 0}) {
    configuration_.nodes[kLiveHost].machine = machine;
    ++configuration_.version;
    run_for(kSecond);
  }
  dead_machines_ = {6, 7, 8};
  run_for(loss_timeout_ - 2 * kSecond);
  const Indices restarts = list_restarts(4 * kSecond);
  expect_three_copies();
  EXPECT_TRUE(restarts.contains(kLiveHost));
  EXPECT_FALSE(restarts.contains(kLiveHost + 1));
}

TEST_F(ReplicaPolicyTest, RestartsEndedNodesAndDoesNotFinishWithoutAGroup) {
  for (NodeIndex index = kSequencer; index < configuration_.nodes.size(); ++index) done_nodes_.insert(index);
  done_nodes_.erase(kLiveHost + 8);
  run_for(kSecond);
  ASSERT_TRUE(configuration_.is_tape_journalled);
  dead_machines_ = {0, 1, 2};
  run_for(5 * kSecond);
  ASSERT_EQ(configuration_.nodes[kReplayHost + 6].machine, kNoMachine);
  done_nodes_.insert(kLiveHost + 8);
  EXPECT_TRUE(list_restarts(loss_timeout_).contains(kSequencer));
  expect_three_copies();
  EXPECT_FALSE(configuration_.is_tape_journalled);
  const MachineIndex machine = configuration_.nodes[kReplayHost + 6].machine;
  EXPECT_TRUE(machine != kNoMachine && !dead_machines_.contains(machine)) << machine;
}

TEST_F(ReplicaPolicyTest, WaitsForRecordsThatCannotBeRecomputedAndThenContinuesFromTheSurvivor) {
  setup_.streams->is_recomputable = false;
  dead_machines_ = {3, 4};
  run_for(loss_timeout_ - 2 * kSecond);
  EXPECT_EQ(list_group_machines(1), (Indices{3, 4, 5}));
  EXPECT_FALSE(list_restarts(4 * kSecond).contains(kLiveHost + 5));
  expect_three_copies();
  EXPECT_EQ(list_rebuilt_groups(), Indices{1});
}

TEST_F(ReplicaPolicyTest, EndsARunWhoseRecordsHaveNoCopyAndCannotBeRecomputed) {
  setup_.streams->is_recomputable = false;
  dead_machines_ = {3, 4, 5};
  run_for(loss_timeout_ + 2 * kSecond);
  EXPECT_EQ(configuration_.phase, RunPhase::kFailed);
  EXPECT_EQ(list_group_machines(1), (Indices{3, 4, 5}));
}

}  // namespace
}  // namespace lomond
