#include "io/scheduler/core_policy.h"

#include <numeric>
#include <set>

#include "tests/support/random_input.h"

namespace lomond {
namespace {

// Each stage has a demand, and gets as much of it as its cores, or its part of the shared ones, allow.
struct SimulatedMachine {
  explicit SimulatedMachine(std::size_t core_count) : cores(core_count), policy({}) {
    std::iota(cores.begin(), cores.end(), 0);
    policy = CorePolicy(cores);
  }

  void run_intervals(int count) {
    for (int interval = 0; interval < count; ++interval) {
      policy.update_loads(measure_loads());
      CoreList assigned = policy.get_cores(Stage::kBulk);
      ASSERT_FALSE(assigned.empty());
      for (const Stage stage : kStepStages) std::ranges::copy(policy.get_cores(stage), std::back_inserter(assigned));
      std::ranges::sort(assigned);
      ASSERT_EQ(assigned, cores);
    }
  }

  double count_cores(Stage stage) const { return static_cast<double>(policy.get_cores(stage).size()); }

  MachineLoads measure_loads() const {
    double shared_demand = foreign_demand + demands[Stage::kBulk];
    for (const Stage stage : kStepStages) shared_demand += count_cores(stage) == 0 ? demands[stage] : 0;
    const double served_share = std::min(1.0, count_cores(Stage::kBulk) / (shared_demand + 1e-9));
    // Foreign work is not confined, so it gets at least half of each core that it asks for.
    MachineLoads loads{.foreign = std::max(served_share, 0.5) * foreign_demand,
                       .idle = count_cores(Stage::kBulk) - served_share * shared_demand};
    loads.task_counts.fill(100);
    loads.stages[Stage::kBulk] = served_share * demands[Stage::kBulk];
    for (const Stage stage : kStepStages) {
      loads.stages[stage] =
          count_cores(stage) == 0 ? served_share * demands[stage] : std::min(demands[stage], count_cores(stage));
    }
    return loads;
  }

  void draw_demands(Random& random, double utilization) {
    for (double& demand : demands) demand = 0.01 + random.draw_fraction();
    const double scale = utilization * static_cast<double>(cores.size()) / std::reduce(demands.begin(), demands.end());
    for (double& demand : demands) demand *= scale;
  }

  CoreList cores;
  CorePolicy policy;
  StageArray<double> demands{};
  double foreign_demand = 0;
};

TEST(CorePolicyTest, MeetsChangingDemandsOnAnyCoreCountAndThenMovesNoCore) {
  run_for_each_seed(100, [](Random& random) {
    SimulatedMachine machine(1 + random.draw_below(96));
    for (int phase = 0; phase < 4; ++phase) {
      machine.draw_demands(random, 0.5);
      machine.run_intervals(40);
      for (const Stage stage : kStepStages) {
        EXPECT_GT(machine.measure_loads().stages[stage], 0.9 * machine.demands[stage]);
      }
      const CoreList bulk_cores = machine.policy.get_cores(Stage::kBulk);
      machine.run_intervals(1 + static_cast<int>(random.draw_below(5)));
      EXPECT_EQ(machine.policy.get_cores(Stage::kBulk), bulk_cores);
    }
  });
}

TEST(CorePolicyTest, SaturatedStageTakesAnotherStagesSpareCoreAndKeepsIt) {
  for (const Stage saturated_stage : {Stage::kVenue, Stage::kSession}) {
    SimulatedMachine machine(6);
    machine.demands.fill(0.15);
    machine.demands[Stage::kCommit] = 1.55;
    machine.run_intervals(20);
    machine.demands[saturated_stage] = 1.25;
    machine.run_intervals(20);
    for (int interval = 0; interval < 20; ++interval) {
      machine.run_intervals(1);
      for (const Stage stage : kStepStages) ASSERT_EQ(machine.measure_loads().stages[stage], machine.demands[stage]);
    }
  }
}

TEST(CorePolicyTest, SaturatedStageTakesTheOnlyCoreOfALightStage) {
  SimulatedMachine machine(5);
  machine.demands = {{1, 0.4, 0.4, 0.1}};
  machine.run_intervals(20);
  ASSERT_EQ(machine.count_cores(Stage::kBulk), 1);
  machine.demands = {{1, 1.25, 0.2, 0.1}};
  machine.run_intervals(20);
  for (int interval = 0; interval < 20; ++interval) {
    machine.run_intervals(1);
    ASSERT_EQ(machine.measure_loads().stages, machine.demands);
  }
}

TEST(CorePolicyTest, ReleasesAllCoresWhenIdleOrWhenOtherProgramsNeedThem) {
  for (const bool is_idle : {false, true}) {
    SimulatedMachine machine(32);
    machine.demands.fill(4);
    machine.run_intervals(20);
    EXPECT_LT(machine.count_cores(Stage::kBulk), 12);
    machine.demands.fill(is_idle ? 0 : 4);
    machine.foreign_demand = is_idle ? 0 : 32;
    machine.run_intervals(20);
    EXPECT_EQ(machine.count_cores(Stage::kBulk), 32);
  }
}

TEST(CorePolicyTest, ReservesNoSpareCoreThatUnknownProcessesNeed) {
  SimulatedMachine machine(32);
  machine.demands.fill(5);
  machine.foreign_demand = 5;
  machine.run_intervals(20);
  EXPECT_GE(machine.count_cores(Stage::kBulk), 10);
  EXPECT_GT(machine.count_cores(Stage::kSession), 5);
}

TEST(CorePolicyTest, GivesCommitsAndSessionsMoreCoresThanAnotherStageOfEqualLoad) {
  SimulatedMachine machine(32);
  machine.demands.fill(3.7);
  machine.run_intervals(20);
  EXPECT_GT(machine.count_cores(Stage::kCommit), machine.count_cores(Stage::kVenue));
  EXPECT_GT(machine.count_cores(Stage::kSession), machine.count_cores(Stage::kVenue));
  EXPECT_GT(machine.count_cores(Stage::kBulk), machine.demands[Stage::kBulk]);
}

TEST(CorePolicyTest, NeverGivesCommitsOrSessionsFewerCoresThanAnotherStageOfEqualLoad) {
  for (int tenths = 5; tenths <= 60; ++tenths) {
    SimulatedMachine machine(32);
    machine.demands.fill(tenths / 10.0);
    machine.run_intervals(20);
    EXPECT_GE(machine.count_cores(Stage::kCommit), machine.count_cores(Stage::kVenue)) << tenths;
    EXPECT_GE(machine.count_cores(Stage::kSession), machine.count_cores(Stage::kVenue)) << tenths;
  }
}

TEST(CorePolicyTest, BalancesUnevenThreadsOnce) {
  std::vector<ThreadLoad> threads;
  for (int rank = 1; rank <= 100; ++rank) threads.push_back({.core = 9, .load = 1.0 / (rank + 10)});
  const CoreList cores{0, 1, 2, 3, 4};
  balance_threads(threads, cores);
  std::array<double, 5> loads{};
  for (const ThreadLoad& thread : threads) loads.at(thread.core) += thread.load;
  EXPECT_LT(std::ranges::max(loads), 1.15 * std::ranges::min(loads));

  const std::vector<ThreadLoad> balanced = threads;
  balance_threads(threads, cores);
  EXPECT_TRUE(std::ranges::equal(threads, balanced, {}, &ThreadLoad::core, &ThreadLoad::core));
}

TEST(CorePolicyTest, KeepsTheFirstCoreForCommitsThatStartLast) {
  SimulatedMachine machine(32);
  machine.demands.fill(4);
  machine.demands[Stage::kCommit] = 0;
  machine.run_intervals(20);
  machine.demands[Stage::kCommit] = 2;
  machine.run_intervals(20);
  EXPECT_EQ(machine.policy.get_cores(Stage::kCommit).at(0), machine.cores.front());
}

TEST(CorePolicyTest, ReturnsSpareCoresWhileBulkWorkIsSaturated) {
  SimulatedMachine machine(32);
  machine.demands.fill(3);
  machine.run_intervals(20);
  const double session_core_count = machine.count_cores(Stage::kSession);
  machine.demands[Stage::kBulk] = 100;
  machine.run_intervals(30);
  EXPECT_GE(machine.count_cores(Stage::kBulk), 22);
  for (const Stage stage : kStepStages) EXPECT_GE(machine.count_cores(stage), 3);
  machine.demands[Stage::kBulk] = 3;
  machine.run_intervals(30);
  EXPECT_GE(machine.count_cores(Stage::kSession), session_core_count - 1);
}

TEST(CorePolicyTest, SessionsHaveNoSpareCoresOnALoadedMachine) {
  SimulatedMachine machine(8);
  machine.demands.fill(0.8);
  machine.run_intervals(20);
  EXPECT_TRUE(machine.policy.has_spare_cores(Stage::kSession));
  machine.demands[Stage::kSession] = machine.demands[Stage::kBulk] = 3;
  machine.run_intervals(20);
  EXPECT_FALSE(machine.policy.has_spare_cores(Stage::kSession));
}

}  // namespace
}  // namespace lomond
