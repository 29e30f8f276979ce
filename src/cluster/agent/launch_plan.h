#pragma once

#include "cluster/agent/files/directory_claims.h"
#include "cluster/supervisor/control_messages.h"

namespace lomond {

// What every machine needs to take part in a launch.
struct LaunchPlan {
  ClusterPlan cluster;
  LaunchNumber number = 0;
  std::uint64_t launcher_id = 0;  // Random. Launchers that start together can choose the same number.
  LaunchSetup setup;
  std::vector<MachineIndex> planned_machines;    // By node.
  std::vector<Endpoint> agents;                  // By machine.
  std::vector<std::string> encrypted_passwords;  // By outside session. Empty if the spec names its password file.
  std::string output_directory;                  // The rest identifies the command, so that its repetition can attach.
  std::uint64_t spec_text_hash = 0;
  std::uint64_t tape_size = 0;
  DirectoryId launcher_directory;

  // Makes setup.machines, setup.timeouts and `agents` match the configuration.
  void update_machines(const Configuration& configuration);
  // By machine, of the first placement and the other runs. That of an absent machine is infinite, so that it is no
  // relay.
  std::vector<double> sum_planned_loads() const;
  // Its ports are 0 while the node has none.
  NodeAddress get_address(const NodeAssignment& node) const;
  std::optional<NodeIndex> find_node(const Configuration& configuration, Endpoint endpoint) const;
};

struct StopLaunch {
  LaunchNumber number = 0;  // A request that an outage has delayed must not stop the next launch.
};

// From the launcher. A Configuration is the launch's first.
using LaunchCommand = std::variant<Configuration, InjectFault, StopLaunch, MembershipChange>;

}  // namespace lomond
