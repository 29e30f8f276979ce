#include "cluster/control/run_deletion.h"

#include <list>

#include "cluster/control/detached_run.h"
#include "cluster/control/remote_machine.h"
#include "cluster/control/run_files.h"
#include "spec/run_lock.h"

namespace lomond {

std::map<std::string, std::string> RemoteRunDeleter::delete_files(const RemoteRun& run, bool keeps_claimed_run) {
  if (keeps_claimed_run) {
    const auto is_refusal = [](const auto& failure) { return failure.second.ends_with(kClaimedRunRefusal); };
    if (auto failures = release_files(run); std::ranges::any_of(failures, is_refusal)) return failures;
  }
  return query_machines(run, DeleteRun{run.run_id});
}

std::map<std::string, std::string> RemoteRunDeleter::release_files(const RemoteRun& run) {
  return query_machines(run, ReleaseRun{run.run_id, identify_directory(run.launch_directory)});
}

std::map<std::string, std::string> RemoteRunDeleter::query_machines(const RemoteRun& run, const AgentRequest& request) {
  const ClusterFile cluster = load_cluster_file(run.cluster_file);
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

bool delete_run_directory(const Path& directory, RemoteRunDeleter& deleter) {
  FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) return false;
  const RunArchive archive(directory);
  const RunRecord& record = archive.get_record();
  const bool is_remote = !record.cluster_file.empty();
  const bool may_have_continued = is_remote && read_run_status(directory).state != "finished";
  if (may_have_continued && !std::filesystem::exists(record.cluster_file) && was_running_at_last_status(directory)) {
    throw Error(
        "its launcher died, and the run may be running: its cluster file {} is missing. Restore that file, or delete "
        "the directory if that cluster is retired",
        record.cluster_file);
  }
  if (may_have_continued && is_running_on_cluster(record)) return false;
  // The content goes first, which makes room for the entry on a full disk.
  delete_run_content(archive);
  if (may_have_continued && std::filesystem::exists(record.cluster_file)) {
    RemoteRun run = RemoteRun::from_record(record);
    run.launch_directory = std::filesystem::canonical(directory);
    deleter.release_files(run);
  }
  if (is_remote) record_directory_deletion(directory, RemoteRun::from_record(record), !may_have_continued);
  // run.bin goes late, so that a deletion which fails can be repeated.
  for (const std::string_view name : {kRemoteRunFile, kRunRecordFile, kRunLockFile}) {
    std::filesystem::remove(directory / name += ".tmp");
    std::filesystem::remove(directory / name);
  }
  lock = {};  // NFS keeps a deleted file in its directory while it is open.
  if (std::filesystem::is_empty(directory)) std::filesystem::remove(directory);
  return true;
}

}  // namespace lomond
