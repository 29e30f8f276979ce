#include "cluster/placement/machine_selection.h"

#include <gtest/gtest.h>

#include <set>

namespace lomond {
namespace {

std::vector<MachineSpec> make_workers(std::size_t count) {
  return std::vector<MachineSpec>(count, {.roles = {Role::kJournal, Role::kHost}});
}

std::vector<MachineIndex> list_selected(std::vector<MachineSpec> machines, std::size_t count,
                                        const std::vector<MachineIndex>& replica_machines = {}) {
  select_host_machines(machines, count, replica_machines);
  std::vector<MachineIndex> indices;
  for (MachineIndex index = 0; index < machines.size(); ++index) {
    if (!machines[index].is_spare) indices.push_back(index);
  }
  return indices;
}

TEST(MachineSelectionTest, SuccessiveRunsGetDisjointMachinesThatAreNoNeighbours) {
  std::vector<MachineSpec> machines = make_workers(100);
  for (int run_index = 0; run_index < 10; ++run_index) {
    const std::vector<MachineIndex> selected = list_selected(machines, 10);
    ASSERT_EQ(selected.size(), 10U);
    for (std::size_t rank = 0; rank < selected.size(); ++rank) {
      EXPECT_EQ(machines[selected[rank]].other_load++, 0);
      EXPECT_TRUE(rank == 0 || selected[rank] > selected[rank - 1] + 1);
    }
  }
}

TEST(MachineSelectionTest, ZonesCountMoreThanLoad) {
  std::vector<MachineSpec> machines = make_workers(12);
  for (MachineIndex index = 0; index < machines.size(); ++index) {
    machines[index].zone = std::to_string(index / 4);
    machines[index].other_load = index;
  }
  machines[4].is_absent = true;
  EXPECT_EQ(list_selected(machines, 4), (std::vector<MachineIndex>{0, 1, 5, 8}));
}

TEST(MachineSelectionTest, KeepsOtherRolesThreeOfEachKindAndStoredReplicas) {
  std::vector<MachineSpec> machines = make_workers(12);
  machines[0].roles = {Role::kSequencer};
  machines[1].roles.push_back(Role::kCoordinator);
  for (MachineIndex index = 0; index < machines.size(); ++index) machines[index].other_load = index;
  EXPECT_EQ(list_selected(machines, 1), (std::vector<MachineIndex>{0, 1, 2, 3, 4}));
  EXPECT_EQ(list_selected(machines, 1, {8, 9, 10, 11}), (std::vector<MachineIndex>{0, 1, 8, 9, 10, 11}));
  EXPECT_EQ(list_selected(machines, 1000).size(), machines.size());
}

}  // namespace
}  // namespace lomond
