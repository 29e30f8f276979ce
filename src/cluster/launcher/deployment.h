// The launcher's side of a launch: it starts one on this machine or on those of the cluster file, or attaches to one.
#pragma once

#include "cluster/agent/launch_plan.h"
#include "cluster/agent/meters/machine_progress.h"
#include "cluster/launcher/cluster_layout.h"

namespace lomond {

// Returns the group of the run's first engine. Each run has its own in 239.255.0.0/16, the local scope.
Endpoint choose_multicast_group(std::uint64_t run_id);

class Deployment {
 public:
  using ProgressHandler = std::function<void(MachineIndex, const MachineProgress&)>;

  struct Arguments {
    EventLoop& loop;
    const RunArchive& archive;
    const ClusterLayout& layout;
    std::span<const std::string> abandoned_disks;  // The values of --abandon-disk.
    ProgressHandler on_progress;
  };

  virtual ~Deployment() = default;

  // Call it every few milliseconds. Throws if the launch cannot start, or if its controller cannot be reached.
  virtual void advance_launch() = 0;
  virtual void send_command(MachineIndex machine, const LaunchCommand& command) = 0;
  // Whether the machine has joined the launch, and has answered within the silence timeout.
  virtual bool is_reachable(MachineIndex machine) const = 0;
  // After this call, advance_launch only receives progress.
  virtual void stop_launching() {}
  // Tells the machines that no launcher will attach any more.
  virtual void close_launch() = 0;

  const LaunchPlan& get_launch_plan() const { return plan_; }
  const ClusterPlan& get_plan() const { return plan_.cluster; }
  SecretKey get_run_key() const;
  // Its version is 0 until the launch has started.
  const Configuration& get_configuration() const { return configuration_; }
  NodeAddress get_address(NodeIndex index) const { return plan_.get_address(configuration_.nodes[index]); }

 protected:
  explicit Deployment(Arguments arguments);

  void handle_progress(MachineIndex machine, const MachineProgress& progress);
  // Also stores a new placement in the output directory, where readers and later launches find it.
  void adopt_configuration(const Configuration& configuration);

  Arguments arguments_;
  LaunchPlan plan_;

 private:
  Configuration configuration_;
  AssignmentNumber saved_placement_version_ = 0;
};

// Destroying it kills the nodes.
std::unique_ptr<Deployment> deploy_locally(Deployment::Arguments arguments);
// The run continues without it.
std::unique_ptr<Deployment> deploy_on_cluster(Deployment::Arguments arguments);

}  // namespace lomond
