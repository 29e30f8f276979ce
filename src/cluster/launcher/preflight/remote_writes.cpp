#include "cluster/launcher/preflight/remote_writes.h"

#include <sys/stat.h>

#include <list>
#include <set>

#include "cluster/agent/remote_machine.h"
#include "cluster/agent/remote_task.h"

namespace lomond {
namespace {

struct RemoteWrite {
  std::string path;
  std::optional<FileFingerprint> content;
  std::uint64_t directory_inode = 0;  // It tells a shared directory from another one with the same path.
};

std::uint64_t read_directory_inode(const Path& path) {
  struct stat status{};
  return stat(path.parent_path().c_str(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace

WrittenFiles fetch_written_files(const ClusterFile& cluster, std::uint64_t run_id) {
  raise_descriptor_limit();
  const AgentRequest request = StartTask{kWrittenFilesTaskCommand, run_id};
  const Duration timeout = ControlTimeouts().failure;
  EventLoop loop;
  WrittenFiles files;
  std::set<const MachineSpec*> pending_machines;
  std::list<RemoteMachine> connections;
  for (const MachineSpec& machine : cluster.machines) {
    if (!find_agent(machine)) continue;
    pending_machines.insert(&machine);
    const auto end_wait = [&, key = &machine](const auto&...) { pending_machines.erase(key); };
    const auto add_files = [&, end_wait](const TaskResult& result) {
      end_wait();
      if (!result.output) return;
      for (const RemoteWrite& file : decode_value<std::vector<RemoteWrite>>(*result.output)) {
        if (file.directory_inode == read_directory_inode(file.path)) files.emplace(file.path, file.content);
      }
    };
    connections.emplace_back(loop, machine, cluster.secret, request, timeout,
                             RemoteMachine::Handlers{.on_connect = [] {},
                                                     .on_event = [](const MachineEvent&) {},
                                                     .on_refusal = end_wait,
                                                     .on_loss = end_wait,
                                                     .on_task_result = add_files});
  }
  const Timestamp deadline = get_monotonic_time() + 2 * timeout;
  while (!pending_machines.empty() && get_monotonic_time() < deadline) loop.run_once();
  return files;
}

void run_written_files_task() {
  serve_task([](ByteSpan, const Path& run_directory) {
    std::vector<RemoteWrite> files;
    for (const auto& [path, content] : read_written_files(run_directory / "unpacked"))
      files.push_back({path, content, read_directory_inode(path)});
    return encode_value(files);
  });
}

}  // namespace lomond
