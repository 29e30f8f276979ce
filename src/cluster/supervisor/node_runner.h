// The processes of one launch on one machine, as its agent sees them. The simulation has its own implementation.
#pragma once

#include "cluster/supervisor/node_table.h"

namespace lomond {

// Destroying it kills the nodes. It reports through a Machine::EventHandler.
class NodeRunner {
 public:
  virtual ~NodeRunner() = default;

  virtual NodeAddress bind_node(NodeIndex index, const NodeSpec& spec, AssignmentNumber assignment) = 0;
  virtual void set_session_modes(NodeIndex host, std::vector<SessionMode> modes) = 0;
  // Does nothing if the node has started since bind_node.
  virtual void start_node(NodeIndex index) = 0;
  // Kills the node, which then has no further events.
  virtual void remove_node(NodeIndex index) = 0;
  virtual void inject_fault(const InjectFault& fault) = 0;
  virtual void set_tape_time(Timestamp tape_time) = 0;
  // Replicas first move their logs to segments. NodesStopped follows.
  virtual void stop_nodes() = 0;
  virtual NodeTable& get_node_table() = 0;

  // For a node on any machine.
  void set_address(NodeIndex index, const NodeAddress& address) {
    std::ranges::copy(address, get_node_table().endpoints.at(index).begin());
  }
};

}  // namespace lomond
