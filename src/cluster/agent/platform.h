// What launchers and agents need of their machine, apart from the clock of base/clock.h. The simulation replaces it,
// and then runs the launcher and all agents in one thread.
#pragma once

#include "cluster/agent/agent.h"
#include "cluster/supervisor/node_runner.h"
#include "io/network/tcp_monitor.h"

namespace lomond {

// A machine's directory of one run. Failures throw.
class RunStorage {
 public:
  virtual ~RunStorage() = default;

  // Its last_number is that of read_joined_launch.
  virtual StoredLaunch read_launch(const FetchPlacement& query) const = 0;
  // The latest launch that this machine has joined, or 0.
  virtual LaunchNumber read_joined_launch() const = 0;
  // Stores the request's files, its launch number and its launcher's claim.
  virtual void store_join_request(const JoinLaunch& request) = 0;
  virtual JoinLaunch load_join_request(const LaunchPlan& plan, MachineIndex machine) const = 0;
  // launcher_directory is that of the running launch, if there is one.
  virtual void store_attachment(DirectoryId directory, std::optional<DirectoryId> launcher_directory) = 0;
  virtual void store_placement(const LaunchSetup& setup, const Configuration& configuration) = 0;
  // Gives the replica the directory with which its assignment starts.
  virtual void prepare_replica(const NodeSpec& spec, const NodeAssignment& node) = 0;
  // Of the file system. Its capacity is 0 if it is unknown.
  virtual std::filesystem::space_info read_space() const = 0;
};

// Measures a cluster's machine during one launch.
class MachineMonitor {
 public:
  virtual ~MachineMonitor() = default;

  virtual const MachineLoad& get_load() const = 0;
  // Call it while the machine does work for a run that is not in that run's counters.
  virtual void note_uncounted_work() = 0;
  virtual std::vector<StalledConnection> list_stalled_connections() = 0;
  // In bytes, with that of the process's descendants.
  virtual std::uint64_t read_process_memory(int pid) = 0;
};

class Platform {
 public:
  virtual ~Platform() = default;

  // As EventLoop::run_once.
  virtual void wait_for_events(EventLoop& loop) = 0;
  // on_request is called for SIGINT and SIGTERM, while the result and the loop exist.
  virtual FileDescriptor watch_stop_requests(EventLoop& loop, EventLoop::Callback on_request) = 0;
  virtual AgentTransport& get_transport() = 0;
  virtual std::unique_ptr<RunStorage> open_storage(const Path& run_directory) = 0;
  // See Supervisor.
  virtual std::unique_ptr<NodeRunner> start_node_runner(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint,
                                                        Machine::EventHandler on_event) = 0;
  // See LoadMeter.
  virtual std::unique_ptr<MachineMonitor> start_monitor(EventLoop& loop,
                                                        std::function<Duration()> read_own_cpu_time) = 0;
  virtual MachineUsage read_usage() = 0;
  virtual std::uint32_t count_cores() = 0;
  virtual Duration measure_probe_time() = 0;
  virtual bool is_file_readable(const Path& path) = 0;
  virtual std::uint64_t draw_random_bits() = 0;
};

// Returns Linux, unless replace_platform has been called.
Platform& get_platform();
// Null restores Linux.
void replace_platform(Platform* platform);

}  // namespace lomond
