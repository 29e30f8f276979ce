#include <unistd.h>

#include <csignal>

#include "base/log.h"
#include "base/parallel.h"
#include "cluster/agent/meters/load_meter.h"
#include "cluster/agent/platform.h"
#include "cluster/supervisor/supervisor.h"
#include "journal/directory/replica_markers.h"

namespace lomond {
namespace {

class DirectoryStorage final : public RunStorage {
 public:
  explicit DirectoryStorage(Path directory) : directory_(std::move(directory)) {}

  StoredLaunch read_launch(const FetchPlacement& query) const override {
    StoredLaunch stored = read_launch_files(directory_, query.machines, query.replica_count);
    // A backup may omit `builds` if it is empty.
    stored.has_run_files = exists(directory_ / "builds") || exists(directory_ / "journal");
    return stored;
  }

  LaunchNumber read_joined_launch() const override { return lomond::read_joined_launch(directory_); }

  void store_join_request(const JoinLaunch& request) override {
    write_archived_files(directory_ / "builds", request.builds, request.file_parts);
    write_archived_files(directory_ / kInputsDirectoryName, request.inputs, request.file_parts);
    store_launch_number(request.plan.number);
    add_launch_claim(directory_, request.plan.launcher_directory);
  }

  JoinLaunch load_join_request(const LaunchPlan& plan, MachineIndex machine) const override {
    return make_join_request(plan, machine, directory_);
  }

  void store_attachment(DirectoryId directory, std::optional<DirectoryId> launcher_directory) override {
    add_attachment_claim(directory_, directory);
    // The launch's own claim does not tell equal paths on two hosts apart.
    if (launcher_directory && has_launch_claim(directory_)) add_attachment_claim(directory_, *launcher_directory);
  }

  void store_placement(const LaunchSetup& setup, const Configuration& configuration) override {
    write_launch_files(directory_, setup, configuration);
  }

  void prepare_replica(const NodeSpec& spec, const NodeAssignment& node) override {
    const Path directory = directory_ / "journal" / spec.name;
    if (node.number == node.move_number) rename_abandoned_replica(directory);
    remove_replica_origin(directory);
    if (node.has_served) record_served_replica(directory_, spec.name);
    if (node.scope == ReplicaScope::kSeparateMachines && !has_replica_served(directory_, spec.name))
      create_empty_replica(directory);
    if (node.accepts_lost_commits && !std::filesystem::exists(directory))
      create_rebuilt_replica(directory, node.number);
  }

  std::filesystem::space_info read_space() const override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(directory_, error);
    return error ? std::filesystem::space_info() : space;
  }

 private:
  static void write_archived_files(const Path& directory, const std::vector<ArchivedFile>& files,
                                   const std::vector<std::string>& parts) {
    std::filesystem::create_directories(directory);
    for (const auto& [name, part_indices] : files) {
      std::string content;
      for (const std::uint32_t index : part_indices) content += parts.at(index);
      replace_file(directory / Path(name).filename(), content);
    }
  }

  // Later launches and readers rely only on the machines of replicas, so another machine may join with a full disk.
  void store_launch_number(LaunchNumber number) const {
    try {
      write_joined_launch(directory_, number);
      flush_directory(directory_.parent_path());
    } catch (const Error& error) {
      if (exists(directory_ / "journal")) throw;
      log_error("{}", error.what());
    }
  }

  const Path directory_;
};

class LinuxMonitor final : public MachineMonitor {
 public:
  LinuxMonitor(EventLoop& loop, std::function<Duration()> read_own_cpu_time)
      : load_meter_(loop, std::move(read_own_cpu_time)) {}

  const MachineLoad& get_load() const override { return load_meter_.get_load(); }
  void note_uncounted_work() override { load_meter_.note_uncounted_work(); }
  std::vector<StalledConnection> list_stalled_connections() override { return tcp_monitor_.list_stalled_connections(); }
  std::uint64_t read_process_memory(int pid) override { return read_process_tree_memory(pid); }

 private:
  LoadMeter load_meter_;
  TcpMonitor tcp_monitor_;
};

class LinuxPlatform final : public Platform {
  void wait_for_events(EventLoop& loop) override { loop.run_once(); }
  FileDescriptor watch_stop_requests(EventLoop& loop, EventLoop::Callback on_request) override {
    return watch_signals(loop, {SIGINT, SIGTERM}, std::move(on_request));
  }
  AgentTransport& get_transport() override { return get_socket_transport(); }
  std::unique_ptr<RunStorage> open_storage(const Path& run_directory) override {
    return std::make_unique<DirectoryStorage>(run_directory);
  }
  std::unique_ptr<NodeRunner> start_node_runner(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint,
                                                Machine::EventHandler on_event) override {
    return std::make_unique<Supervisor>(loop, std::move(launch), first_endpoint, std::move(on_event));
  }
  std::unique_ptr<MachineMonitor> start_monitor(EventLoop& loop, std::function<Duration()> read_own_cpu_time) override {
    return std::make_unique<LinuxMonitor>(loop, std::move(read_own_cpu_time));
  }
  MachineUsage read_usage() override { return read_machine_usage(); }
  std::uint32_t count_cores() override { return get_core_count(); }
  Duration measure_probe_time() override { return lomond::measure_probe_time(); }
  bool is_file_readable(const Path& path) override { return access(path.c_str(), R_OK) == 0; }
  std::uint64_t draw_random_bits() override { return hash_bytes(generate_key()); }
};

Platform* replacement_platform = nullptr;

}  // namespace

Platform& get_platform() {
  static LinuxPlatform linux_platform;
  return replacement_platform != nullptr ? *replacement_platform : linux_platform;
}

void replace_platform(Platform* platform) { replacement_platform = platform; }

}  // namespace lomond
