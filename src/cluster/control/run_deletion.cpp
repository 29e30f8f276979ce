#include "cluster/control/run_deletion.h"

#include <list>

#include "cluster/control/remote_machine.h"
#include "spec/run_archive.h"
#include "spec/run_lock.h"

namespace lomond {

std::map<std::string, std::string> RemoteRunDeleter::delete_files(const RemoteRun& run) {
  const ClusterFile cluster = load_cluster_file(run.cluster_file);
  const AgentRequest request = DeleteRun{run.run_id};
  EventLoop loop;
  std::set<std::string> pending_names;
  std::map<std::string, std::string> failures;
  std::list<RemoteMachine> machines;
  for (const MachineSpec& spec : cluster.machines) {
    failures[spec.name] = "it does not answer";
    if (silent_machines_.contains({run.cluster_file, spec.name})) continue;
    RemoteMachine::Handlers handlers{.on_connect = [] {},
                                     .on_event =
                                         [&](const MachineEvent&) {
                                           if (pending_names.erase(spec.name) > 0) failures.erase(spec.name);
                                         },
                                     .on_refusal =
                                         [&](const std::string& reason) {
                                           if (pending_names.erase(spec.name) > 0) failures[spec.name] = reason;
                                         },
                                     .on_loss =
                                         [&] {
                                           if (pending_names.erase(spec.name) > 0)
                                             silent_machines_.emplace(run.cluster_file, spec.name);
                                         }};
    try {
      machines.emplace_back(loop, spec, cluster.secret, request, run.failure_timeout, std::move(handlers));
      pending_names.insert(spec.name);
    } catch (const Error& error) {
      failures[spec.name] = error.what();  // The name of a retired machine no longer resolves.
    }
  }
  while (!pending_names.empty()) loop.run_once();
  return failures;
}

bool delete_run_directory(const Path& directory) {
  FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) return false;
  const RunArchive archive(directory);
  if (!archive.get_record().cluster_file.empty())
    add_remote_run(directory, RemoteRun::from_record(archive.get_record()));
  // run.bin goes late, so that a deletion which fails can be repeated.
  for (const Path& path : std::vector<Path>(std::filesystem::directory_iterator(directory), {})) {
    if (path.filename() != kRunRecordFile && path.filename() != kRunLockFile) std::filesystem::remove_all(path);
  }
  std::filesystem::remove(directory / kRunRecordFile);
  std::filesystem::remove(directory / kRunLockFile);
  lock = {};  // NFS keeps a deleted file in its directory while it is open.
  std::filesystem::remove(directory);
  return true;
}

}  // namespace lomond
