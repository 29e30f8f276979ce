#include "cluster/supervisor/supervisor.h"

#include <gtest/gtest.h>

#include "io/temporary_directory.h"

namespace lomond {
namespace {

TEST(SupervisorTest, NeverGivesGlimpseAPortThatAGatewayHadBeforeARestart) {
  const TemporaryDirectory directory;
  NodeLaunch launch{.directory = directory.get_path()};
  launch.plan.record.kind = RunKind::kServe;
  launch.plan.record.spec.clock = ClockMode::kWall;
  EventLoop loop;
  std::set<std::uint16_t> gateway_ports;
  for (const Role role : {Role::kGateway, Role::kEngine}) {
    Supervisor supervisor(loop, launch, {.port = 27402}, [](const MachineEvent&) {});
    for (NodeIndex index = 0; index < 6; ++index) {
      const NodeAddress address = supervisor.bind_node(index, {.role = role}, 1);
      if (role == Role::kGateway) gateway_ports.insert(address[0].port);
      EXPECT_FALSE(gateway_ports.contains(address[static_cast<std::size_t>(Service::kPublic)].port));
    }
  }
}

}  // namespace
}  // namespace lomond
