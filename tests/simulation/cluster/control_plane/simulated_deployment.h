// The product's launcher and agents on simulated machines, in one thread. Only the launcher's own files are real.
#pragma once

#include "cluster/agent/launch_server.h"
#include "cluster/launcher/launcher.h"
#include "io/temporary_directory.h"
#include "tests/simulation/cluster/control_plane/simulated_nodes.h"

namespace lomond {

class SimulatedDeployment final : Platform {
 public:
  static constexpr std::uint64_t kHostMemorySize = 1 << 30;

  enum class Outcome : std::uint8_t { kFinished, kKilled, kInterrupted, kFailed };

  struct Agent {
    SimulatedHost& host;
    bool is_listed = true;                                  // In the cluster file.
    MachineLoad load{.memory_size = 16 * kHostMemorySize};  // Its hosts take from that.
    EventLoop loop;
    std::optional<LaunchServer> server;
  };

  // Only machine 0 has the role `sequencer`.
  SimulatedDeployment(std::uint64_t seed, std::size_t machine_count, std::size_t strategy_count,
                      Duration failure_timeout = 10 * kSecond);
  ~SimulatedDeployment() override;

  // Does what `lomond run` does before its verdicts. Throws SimulationViolation.
  Outcome run_command();
  void run_for(Duration duration);
  // Throws SimulationViolation if the machines keep anything running after the run, or the output is wrong.
  void check_final_state();

  void kill_launcher() { is_launcher_killed_ = true; }
  void interrupt_launcher();
  // The next command runs on a machine that lacks it.
  void delete_output_directory() const;

  // Each of these ignores a machine in the wrong state.
  void start_agent(std::size_t machine);
  void kill_agent(std::size_t machine);
  void power_off(std::size_t machine);
  void send_sigterm(std::size_t machine);
  // Starts a machine and adds it to the cluster file.
  std::size_t add_machine();
  void remove_from_cluster_file(std::size_t machine);

  // Of the machine's running launch, or null.
  const ControlPeer* find_peer(std::size_t machine) const;
  std::optional<std::size_t> find_controller() const;
  Duration get_elapsed_time() const { return network.get_time() - start_time_; }

  SimulatedNetwork network;
  SimulatedRun run{network};
  SimulatedHost& launcher_host;
  std::deque<Agent> agents;
  ControlSettings settings;
  MachineChoice choice;
  std::vector<std::string> abandoned_disks;
  Duration time_limit = 600 * kSecond;

  Configuration configuration;  // The last that a launcher has had.
  std::string failure;          // Of the last command.
  // The strategies that the last command has announced and not revoked, with their commits at that time.
  std::map<std::size_t, std::vector<std::vector<std::uint64_t>>> sealed_strategies;
  std::size_t attachment_count = 0;
  Duration startup_time = kNever;  // Of the first command whose nodes were all ready.

 private:
  struct LauncherKill {};

  void wait_for_events(EventLoop& loop) override;
  FileDescriptor watch_stop_requests(EventLoop& loop, EventLoop::Callback on_request) override;
  AgentTransport& get_transport() override { return network; }
  std::unique_ptr<RunStorage> open_storage(const Path&) override { return run.open_storage(); }
  std::unique_ptr<NodeRunner> start_node_runner(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint,
                                                Machine::EventHandler on_event) override {
    return run.start_runner(loop, std::move(launch), first_endpoint, std::move(on_event));
  }
  std::unique_ptr<MachineMonitor> start_monitor(EventLoop& loop, std::function<Duration()> read_own_cpu_time) override;
  MachineUsage read_usage() override { return {}; }
  std::uint32_t count_cores() override { return 1; }
  Duration measure_probe_time() override { return 1; }
  bool is_file_readable(const Path&) override { return true; }
  std::uint64_t draw_random_bits() override { return network.random.draw_bits(); }

  void launch_run();
  void create_machine();
  void write_cluster_file() const;
  bool run_next_action(Timestamp deadline);
  Path get_path(const char* name) const { return directory_.get_path() / name; }

  const TemporaryDirectory directory_;
  const Timestamp start_time_ = network.get_time();
  SecretKey secret_{};
  EventLoop::Callback on_stop_request_;
  bool is_launcher_killed_ = false;
  bool has_launcher_event_ = false;
};

}  // namespace lomond
