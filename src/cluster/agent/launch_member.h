// This machine's part in one launch: it makes its nodes match the configuration, and reports their health and progress.
#pragma once

#include "cluster/agent/meters/node_ledger.h"
#include "cluster/agent/meters/pace_meter.h"
#include "cluster/agent/meters/session_load_meter.h"
#include "cluster/agent/platform.h"
#include "cluster/controller/control_peer.h"

namespace lomond {

// What launches have placed on a machine, until they stop.
struct PlacedWork {
  double planned_load = 0;
  std::size_t host_count = 0;
  Duration cpu_time = 0;  // Also of those that have stopped.
};

class LaunchMember final : PeerEnvironment {
 public:
  struct Handlers {
    std::function<void(MachineIndex, const PeerMessage&)> send_to_peer;
    EventLoop::Callback on_news = [] {};  // The launcher should not wait for the next progress interval.
    std::function<PlacedWork()> sum_other_work = [] { return PlacedWork(); };  // Of the machine's other runs.
  };

  // What one launcher has received.
  struct Cursor {
    MachineIncarnation incarnation = 0;
    AssignmentNumber version = 0;
    NodeLedger::Cursor ledger;
  };

  // Nodes listen from first_endpoint on; see Supervisor.
  LaunchMember(EventLoop& loop, LaunchPlan& plan, MachineIndex machine, const SecretKey& key, const Path& directory,
               Endpoint first_endpoint, Handlers handlers);

  void handle_command(const LaunchCommand& command);
  void handle_message(MachineIndex sender, const PeerMessage& message);
  // Asks the controller to move this machine's work.
  void begin_leaving();
  // Whether the controller can move nothing more.
  bool may_exit() const;
  MachineProgress collect_progress(Cursor& cursor) const;
  void add_placed_work(PlacedWork& work) const;
  void note_uncounted_work() { monitor_->note_uncounted_work(); }

  const ControlPeer& get_peer() const { return peer_; }
  const NodeLedger& get_ledger() const { return ledger_; }
  const MachineLoad& get_load() const { return monitor_->get_load(); }
  const RunStorage& get_storage() const { return *storage_; }
  double get_memory_share() const { return runner_->get_node_table().memory_share; }
  bool is_stopping() const { return is_stopping_; }
  bool has_stopped() const { return has_stopped_; }

 private:
  using NodeLocation = std::pair<MachineIndex, std::optional<NodePorts>>;

  void send_message(MachineIndex machine, const PeerMessage& message) override;
  void apply_configuration(const Configuration& configuration) override;
  void update_machines(const Configuration& configuration) override { plan_.update_machines(configuration); }
  MachineHealth get_health() override;

  void advance_peer();
  void handle_event(const MachineEvent& event);
  void save_placement(const Configuration& configuration);
  void prepare_replica_directory(const NodeSpec& spec, const NodeAssignment& node) const;
  void stop_nodes();
  void update_memory_share();
  void update_dependencies();
  void disconnect_isolated_clients();

  LaunchPlan& plan_;
  const MachineIndex machine_;
  const MachineIncarnation incarnation_;
  const std::unique_ptr<RunStorage> storage_;
  const Handlers handlers_;
  const bool has_tape_;
  const std::uint32_t core_count_ = get_platform().count_cores();
  NodeLedger ledger_{[] { return get_platform().read_usage(); }};
  const std::unique_ptr<NodeRunner> runner_;
  ControlPeer peer_;
  std::vector<PeerMessage> own_messages_;
  Timestamp advance_time_ = get_monotonic_time();
  Timer peer_timer_;
  Timer health_timer_;
  Timer dependency_timer_;
  Timer placement_retry_timer_;
  std::unique_ptr<MachineMonitor> monitor_;  // Absent in a local run.
  SessionLoadMeter session_load_meter_{plan_.cluster.record.spec};
  PaceMeter pace_meter_;
  std::optional<MembershipChange> membership_change_;
  std::vector<std::optional<NodeLocation>> published_locations_;  // By node, as the node table has them.
  std::vector<BrokenLink> broken_links_;
  std::vector<NodeIndex> awaited_nodes_;
  AssignmentNumber saved_placement_version_ = 0;
  bool is_isolated_ = false;
  bool is_leaving_ = false;
  bool is_stopping_ = false;
  bool has_stopped_ = false;
};

}  // namespace lomond
