#include "cluster/launcher/progress/bottleneck.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(BottleneckTest, PrefersCausesAndIgnoresOneReplicaOfAGroup) {
  LaunchPlan plan;
  Configuration configuration;
  std::array<NodeProgress, 5> nodes;
  RunSnapshot run{.plan = plan, .configuration = configuration, .slowest_strategy = "quoter"};
  for (const Role role : {Role::kJournal, Role::kJournal, Role::kJournal, Role::kCoordinator, Role::kHost}) {
    const NodeIndex index = run.nodes.size();
    plan.setup.machines.push_back({fmt::format("m{}", index)});
    plan.setup.topology.push_back({fmt::format("{}-{}", get_name(role), index), role});
    plan.agents.push_back({index});
    configuration.machines.emplace_back();
    configuration.nodes.push_back({index, 1, NodePorts{7402}});
    nodes[index].health.state = NodeState::kReady;
    run.nodes.push_back(&nodes[index]);
  }
  const auto stall_disk = [&](NodeIndex replica, Duration duration) {
    nodes[replica].health.disk_wait = duration;
    nodes[replica].waits = {{.kind = WaitKind::kDisk, .duration = duration}};
    nodes[4].waits.push_back({.peer = {replica, 7402}, .duration = duration});
  };
  stall_disk(0, 9 * kSecond);
  EXPECT_EQ(find_bottleneck(run).text, "strategy quoter");
  nodes[4].waits.push_back({.peer = {3, 7402}, .duration = kSecond});
  EXPECT_EQ(find_bottleneck(run).text, "coordinator-3 on machine m3");
  stall_disk(1, kSecond);
  EXPECT_EQ(find_bottleneck(run).text, "the disk of journal-0 on m0");
  run.broken_links.push_back({4, 3, 1});
  EXPECT_EQ(find_bottleneck(run).text, "the link between m3 and m4");
  configuration.machines[3].exclusion = Exclusion::kSilent;
  EXPECT_EQ(find_bottleneck(run).text, "machine m3, which has coordinator-3 and does not answer");
}

TEST(BottleneckTest, NamesARoleOnlyIfAllUnfinishedHostsWaitForIt) {
  LaunchPlan plan;
  plan.setup.machines.push_back({"m0"});
  Configuration configuration;
  configuration.machines.emplace_back();
  std::array<NodeProgress, 4> nodes;
  RunSnapshot run{.plan = plan, .configuration = configuration, .slowest_strategy = "quoter"};
  for (const Role role : {Role::kCoordinator, Role::kSequencer, Role::kHost, Role::kHost}) {
    plan.setup.topology.push_back({fmt::format("{}-{}", get_name(role), run.nodes.size()), role});
    plan.setup.topology.back().holds_window = role == Role::kHost;
    configuration.nodes.push_back({0, 1});
    run.nodes.push_back(&nodes[run.nodes.size()]);
  }
  nodes[2].waits = {{.name = "coordinator", .duration = kSecond}};
  EXPECT_EQ(find_bottleneck(run).text, "strategy quoter");
  nodes[3].waits = nodes[2].waits;
  nodes[3].waits.push_back({.name = "sequencer", .duration = kSecond});
  EXPECT_EQ(find_bottleneck(run).text, "coordinator-0 on machine m0");
  nodes[2].health.is_done = true;
  EXPECT_EQ(find_bottleneck(run).text, "sequencer-1 on machine m0");
}

}  // namespace
}  // namespace lomond
