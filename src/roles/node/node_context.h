// What every node process has: its launch, its entry in the topology, and its link to the supervisor.
#pragma once

#include "cluster/supervisor/supervised_node.h"
#include "io/scheduling.h"
#include "roles/node/clock_policy.h"

namespace lomond {

// Runs `body` on a detached thread. An exception ends the process, as it would on the main thread.
void start_thread(std::function<void()> body);
// Threads for one node's compression or normalization.
std::size_t get_bulk_thread_count();

class NodeContext {
 public:
  // Starts a thread that reports to the supervisor and ends the process on SIGTERM.
  explicit NodeContext(NodeLaunch launch);

  const NodeLaunch& get_launch() const { return launch_; }
  const RunRecord& get_record() const { return launch_.plan.record; }
  TaskTable& get_tasks() const { return node_table_.get_data<NodeTable>()->tasks; }
  void mark_relay_owner() { node_table_.get_data<NodeTable>()->owns_relay[launch_.node_index] = true; }
  const RunSpec& get_spec() const { return get_record().spec; }
  const ClockPolicy& get_clock_policy() const { return *clock_policy_; }
  const std::vector<NodeSpec>& get_topology() const { return topology_; }
  const NodeSpec& get_node() const { return launch_.node; }
  const ClusterDirectory& get_directory() const { return directory_; }
  static FileDescriptor take_socket(Service service) { return FileDescriptor(get_service_descriptor(service)); }

  // The following members are thread-safe, and handlers run on the reporting thread.
  void update_status(const std::function<void(NodeStatus&)>& update);
  void set_ready();
  void set_fault_handler(std::function<void(FaultAction)> handler);
  // Calls `handler` with the current modes of the host's sessions, and after each change.
  void set_mode_handler(std::function<void(const std::vector<SessionMode>&)> handler);
  // Replaces the immediate exit on SIGTERM. The handler must lead to a call of exit_process.
  void set_termination_handler(EventLoop::Callback handler);
  // Sends a last status and ends the process.
  void exit_process();

 private:
  void handle_command(const NodeCommand& command);
  void send_status();

  NodeLaunch launch_;
  std::vector<NodeSpec> topology_;
  SharedMapping node_table_{kNodeTableDescriptor, true};
  std::unique_ptr<const ClockPolicy> clock_policy_ = make_clock_policy(get_spec());
  ClusterDirectory directory_;
  EventLoop loop_;
  FileDescriptor signals_;
  Channel supervisor_;
  Timer heartbeat_timer_;
  Timer change_timer_;
  std::function<void(FaultAction)> on_fault_;
  std::vector<SessionMode> session_modes_ = launch_.session_modes;
  std::function<void(const std::vector<SessionMode>&)> on_modes_;
  EventLoop::Callback on_termination_;
  WaitMonitor log_wait_{WaitKind::kDisk, "logs"};
  std::mutex status_mutex_;
  NodeStatus status_;
};

// The roles. None returns.
[[noreturn]] void run_journal_node(NodeContext& context);
[[noreturn]] void run_coordinator_node(NodeContext& context);
[[noreturn]] void run_sequencer_node(NodeContext& context);
[[noreturn]] void run_engine_node(NodeContext& context);
[[noreturn]] void run_gateway_node(NodeContext& context);
[[noreturn]] void run_host_node(NodeContext& context);
[[noreturn]] void run_publisher_node(NodeContext& context);

// Entry points of the internal subcommands, which read their launch from standard input.
[[noreturn]] void run_node_process();
[[noreturn]] void run_worker_process();

}  // namespace lomond
