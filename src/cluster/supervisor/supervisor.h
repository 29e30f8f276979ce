// Runs the nodes of one run on this machine. Destroying it kills them.
#pragma once

#include <set>

#include "cluster/supervisor/supervised_node.h"
#include "io/scheduler/machine_scheduler.h"

namespace lomond {

class Supervisor final : public Machine {
 public:
  // Nodes listen on first_endpoint's address, on the free ports from its port on, or on any if that is 0.
  Supervisor(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint, EventHandler on_event);

  void handle_command(const MachineCommand& command) override;

  NodeAddress bind_node(NodeIndex index, const NodeSpec& spec, AssignmentNumber assignment);
  // For a node on any machine.
  void set_address(NodeIndex index, const NodeAddress& address);
  // Must precede set_address, because a replica reads it when it connects to a peer.
  void set_colocated(NodeIndex index, bool is_colocated) { context_.node_table.is_colocated.at(index) = is_colocated; }
  // By node.
  void set_window_holders(const std::vector<bool>& is_holder) { context_.node_table.set_window_holders(is_holder); }
  void set_session_modes(NodeIndex host, std::vector<SessionMode> modes) {
    nodes_.at(host).set_session_modes(std::move(modes));
  }
  // Does nothing if the node has started since bind_node.
  void start_node(NodeIndex index);
  // Kills the node, which then has no further events.
  void remove_node(NodeIndex index);
  void inject_fault(const InjectFault& fault);
  void suspend_strategy(std::uint32_t strategy_index) { context_.node_table.is_suspended.at(strategy_index) = true; }
  void record_rebuild(bool needs_last_window) {
    context_.node_table.has_rebuilt_group = true;
    context_.node_table.needs_last_window = needs_last_window;
  }
  void set_tape_time(Timestamp tape_time) { context_.tape_time = tape_time; }
  // Replicas first move their logs to segments. NodesStopped follows.
  void stop_nodes();

 private:
  // Returns a TCP socket, and for Service::kFeed binds udp_socket to the same port.
  FileDescriptor bind_next_port(Role role, Service service, FileDescriptor& udp_socket);

  FileDescriptor node_table_file_;
  SharedMapping node_table_;
  MachineContext context_;
  std::vector<NodeSpec> topology_;
  Endpoint next_endpoint_;
  std::map<NodeIndex, SupervisedNode> nodes_;
  // Reaping a process that waits for a stalled disk would hang, so these stay until they have exited.
  std::multimap<NodeIndex, SupervisedNode> removed_nodes_;
  std::set<NodeIndex> unstarted_nodes_;
  std::uint32_t stopped_count_ = 0;
  Timer silence_check_;
  std::jthread scheduler_ =
      start_scheduler(context_.node_table.tasks, get_reservable_cores(context_.launch.plan.record.run_id));
};

}  // namespace lomond
