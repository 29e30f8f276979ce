#include "cluster/controller/node_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// Returns the machine to which the only node moves from machine 0. Machines 1 and 2 have these reports.
MachineIndex find_engine_target(const MachineHealth& first, const MachineHealth& second) {
  const LaunchSetup setup{.machines = std::vector(3, MachineSpec{.roles = {Role::kEngine}}),
                          .topology = {{"engine-0", Role::kEngine}}};
  const ClusterView view{
      .machines = {{.incarnation = 1}, {.incarnation = 1, .health = first}, {.incarnation = 1, .health = second}}};
  ConfigurationDraft draft(setup, view, {.machines = std::vector(3, MachineEntry{1}), .nodes = {{.machine = 0}}});
  EXPECT_TRUE(force_move(draft, 0));
  return draft.nodes[0].machine;
}

TEST(NodePolicyTest, MoveAvoidsTheLoadOfOtherRuns) {
  EXPECT_EQ(find_engine_target({}, {}), 1);
  EXPECT_EQ(find_engine_target({.other_load = 1}, {}), 2);
}

TEST(NodePolicyTest, MoveAvoidsLowMemoryUnlessAllMachinesHaveIt) {
  const MachineHealth low{.load = {.memory_size = 100, .available_memory_size = 9}};
  EXPECT_EQ(find_engine_target(low, {.other_load = 1}), 2);
  EXPECT_EQ(find_engine_target(low, low), 1);
}

}  // namespace
}  // namespace lomond
