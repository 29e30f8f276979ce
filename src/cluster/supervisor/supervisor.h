// Runs the nodes of one run on this machine. Destroying it kills them.
#pragma once

#include <set>

#include "cluster/supervisor/node_runner.h"
#include "cluster/supervisor/supervised_node.h"
#include "io/scheduler/machine_scheduler.h"

namespace lomond {

class Supervisor final : public Machine, public NodeRunner {
 public:
  // Nodes listen on first_endpoint's address, on the free ports from its port on, or on any if that is 0.
  Supervisor(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint, EventHandler on_event);

  void handle_command(const MachineCommand& command) override;

  NodeAddress bind_node(NodeIndex index, const NodeSpec& spec, AssignmentNumber assignment) override;
  void set_session_modes(NodeIndex host, std::vector<SessionMode> modes) override {
    nodes_.at(host).set_session_modes(std::move(modes));
  }
  void start_node(NodeIndex index) override;
  void remove_node(NodeIndex index) override;
  void inject_fault(const InjectFault& fault) override;
  void set_tape_time(Timestamp tape_time) override { context_.tape_time = tape_time; }
  void stop_nodes() override;
  NodeTable& get_node_table() override { return context_.node_table; }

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
