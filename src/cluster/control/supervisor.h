// Runs the nodes that the launcher places on this machine. Destroying it kills them.
#pragma once

#include <set>

#include "cluster/control/supervised_node.h"
#include "io/scheduler/machine_scheduler.h"

namespace lomond {

class Supervisor final : public Machine {
 public:
  // Nodes listen on first_endpoint's address, on the free ports from its port on, or on any if that is 0.
  Supervisor(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint, EventHandler on_event);

  void handle_command(const MachineCommand& command) override;
  // Until ResumeNodes, no node that needs a lease runs, including those that are bound meanwhile.
  void suspend_nodes();

 private:
  void bind_nodes(const BindNodes& command);
  void set_addresses(const SetAddresses& command);
  void stop_nodes(const StopNodes& command);
  void resume_nodes(const ResumeNodes& command);
  void retire_node(NodeIndex index);
  // Returns a TCP socket, and binds udp_socket, if given, to the same port.
  FileDescriptor bind_next_port(FileDescriptor* udp_socket);

  FileDescriptor node_table_file_;
  SharedMapping node_table_;
  MachineContext context_;
  std::vector<NodeSpec> topology_;
  Endpoint next_endpoint_;
  std::map<NodeIndex, SupervisedNode> nodes_;
  std::set<NodeIndex> unstarted_nodes_;
  bool is_suspended_ = false;
  std::uint32_t stopped_count_ = 0;
  Timer silence_check_;
  std::jthread scheduler_ =
      start_scheduler(context_.node_table.tasks, get_reservable_cores(context_.launch.plan.record.run_id));
};

}  // namespace lomond
