#include "sweep/machine_pool.h"

#include <gtest/gtest.h>

#include <set>

namespace lomond {
namespace {

std::vector<MachineSpec> make_machines(std::size_t host_count, std::uint32_t core_count = 1) {
  std::vector<MachineSpec> machines{{.name = "head", .roles = {Role::kSequencer}}};
  for (std::size_t index = 0; index < host_count; ++index)
    machines.push_back(
        {.name = std::to_string(index), .roles = {Role::kJournal, Role::kHost}, .core_count = core_count});
  return machines;
}

std::size_t count_parts(std::size_t host_count, std::size_t strategy_count, std::size_t run_count,
                        std::size_t job_count = 32, StrategyKind kind = StrategyKind::kBundled) {
  std::vector<StrategySpec> strategies(strategy_count);
  for (StrategySpec& strategy : strategies) strategy.sim.strategy.kind = kind;
  return MachinePool(make_machines(host_count), strategies, run_count, job_count).get_part_count();
}

TEST(MachinePoolTest, PartCountFollowsMemoryJobsAndEqualWaves) {
  EXPECT_EQ(count_parts(131, 300, 20), 20U);
  EXPECT_EQ(count_parts(131, 300, 22), 11U);
  EXPECT_EQ(count_parts(131, 300, 20, 8), 7U);
  EXPECT_EQ(count_parts(131, 300, 20, 32, StrategyKind::kPython), 10U);
  EXPECT_EQ(count_parts(7, 1, 20), 1U);
  EXPECT_EQ(count_parts(3, 1, 20), 1U);
  EXPECT_EQ(count_parts(8, 1, 20), 2U);
}

TEST(MachinePoolTest, PartsAreDisjointAndCoverThePresentHosts) {
  std::vector<MachineSpec> machines = make_machines(133);
  machines[5].is_absent = true;
  machines[6].is_spare = true;
  MachinePool pool(machines, std::vector<StrategySpec>(300), 20, 32);
  std::multiset<std::string> names;
  for (std::size_t waiting_count = 20; waiting_count > 0; --waiting_count) {
    const std::vector<std::string> part = pool.take_machines(waiting_count, {});
    EXPECT_TRUE(part.size() == 6 || part.size() == 7) << part.size();
    names.insert(part.begin(), part.end());
  }
  for (const MachineSpec& machine : machines)
    EXPECT_EQ(names.count(machine.name), machine.has_role(Role::kHost) && !machine.is_standby()) << machine.name;
}

TEST(MachinePoolTest, SmallerPartGetsTheFastestMachines) {
  std::vector<MachineSpec> machines = make_machines(9);
  for (std::size_t index = 0; index < machines.size(); ++index)
    machines[index].probe_time = 100 - static_cast<Duration>(index);
  MachinePool pool(machines, {}, 2, 32);
  EXPECT_EQ(pool.take_machines(2, {}), (std::vector<std::string>{"5", "6", "7", "8"}));
  EXPECT_EQ(pool.take_machines(1, {}).size(), 5U);
}

TEST(MachinePoolTest, NextRunTakesTheReleasedMachines) {
  MachinePool pool(make_machines(8), {}, 4, 32);
  const std::vector<std::string> first = pool.take_machines(4, {});
  EXPECT_NE(pool.take_machines(3, {}), first);
  pool.release_machines(first);
  EXPECT_EQ(pool.take_machines(2, {}), first);
}

TEST(MachinePoolTest, RunsShareMachinesWithManyCores) {
  MachinePool pool(make_machines(4, 32), {}, 8, 32);
  ASSERT_EQ(pool.get_part_count(), 4U);
  for (std::size_t waiting_count = 8; waiting_count > 4; --waiting_count)
    EXPECT_EQ(pool.take_machines(waiting_count, {}).size(), 4U);
}

TEST(MachinePoolTest, FewRunsShareNoMachine) {
  MachinePool pool(make_machines(8, 32), {}, 2, 32);
  std::set<std::string> names;
  for (const std::size_t waiting_count : {2, 1}) {
    for (const std::string& name : pool.take_machines(waiting_count, {})) EXPECT_TRUE(names.insert(name).second);
  }
  EXPECT_EQ(names.size(), 8U);
}

TEST(MachinePoolTest, ResumedRunKeepsTheMachinesOfItsReplicas) {
  MachinePool pool(make_machines(12), {}, 3, 32);
  const std::vector<std::string> replica_machines{"0", "1", "2", "3", "4", "5", "6", "7"};
  EXPECT_EQ(pool.take_machines(3, replica_machines), replica_machines);
  EXPECT_EQ(pool.take_machines(2, {}), (std::vector<std::string>{"8", "9", "10", "11"}));
  EXPECT_EQ(pool.take_machines(1, {}).size(), 4U);
}

TEST(MachinePoolTest, EditAddsUnusedMachinesAndRemovesOthers) {
  MachinePool pool(make_machines(8), {}, 2, 32);
  std::vector<std::string> first = pool.take_machines(2, {});
  const std::vector<std::string> second = pool.take_machines(1, {});
  EXPECT_FALSE(pool.has_unused_machine());
  std::vector<MachineSpec> machines = make_machines(9);
  std::erase_if(machines, [&](const MachineSpec& machine) { return machine.name == first.back(); });
  pool.update_machines(machines);
  EXPECT_EQ(pool.take_further_machine(second), "8");
  EXPECT_EQ(pool.take_further_machine(second), std::nullopt);
  first.pop_back();
  pool.release_machines(first);
  EXPECT_EQ(pool.take_further_machine(second), first.front());
  EXPECT_EQ(pool.list_machines().size(), 8U);
}

}  // namespace
}  // namespace lomond
