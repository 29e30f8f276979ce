#include "run_store/run_deletion.h"

#include <list>

#include "cluster/agent/remote_machine.h"
#include "run_store/detached_run.h"
#include "run_store/run_files.h"
#include "spec/run_lock.h"

namespace lomond {
namespace {

bool has_claim_refusal(const std::map<std::string, std::string>& failures) {
  return std::ranges::any_of(failures,
                             [](const auto& failure) { return failure.second.ends_with(kClaimedRunRefusal); });
}

bool has_named_machine(const ClusterFile& cluster, const std::string& name) {
  return std::ranges::count(cluster.machines, name, &MachineSpec::name) > 0;
}

// Whether the file is missing, or lacks two machines of a journal group, as after it was written for other machines.
bool lacks_run_machines(const Path& cluster_file, const std::vector<std::string>& replica_machines) {
  if (!std::filesystem::exists(cluster_file)) return true;
  const ClusterFile cluster = load_cluster_file(cluster_file);
  const auto is_missing = [&](NodeIndex replica) {
    return replica < replica_machines.size() && !has_named_machine(cluster, replica_machines[replica]);
  };
  for (NodeIndex replica = 0; replica < replica_machines.size(); ++replica) {
    if (is_missing(replica) && is_missing(get_peers(replica)[0])) return true;
  }
  return false;
}

}  // namespace

std::map<std::string, std::string> RemoteRunDeleter::delete_files(const RemoteRun& run, bool keeps_claimed_run) {
  if (keeps_claimed_run) {
    if (auto failures = release_files(run); has_claim_refusal(failures)) return failures;
  }
  return query_machines(run, DeleteRun{run.run_id});
}

std::map<std::string, std::string> RemoteRunDeleter::release_files(const RemoteRun& run) {
  ReleaseRun request{run.run_id, identify_directory(run.launch_directory)};
  LaunchNumber last_number = 0;
  auto failures = query_machines(run, request, [&](const AgentReply& reply) {
    if (const auto* stored = std::get_if<StoredLaunch>(&reply))
      last_number = std::max(last_number, stored->last_number);
  });
  // A machine that refuses may have missed the last launch, in which its replica has moved.
  request.last_number = last_number;
  return has_claim_refusal(failures) && last_number > 1 ? query_machines(run, request) : failures;
}

std::map<std::string, std::string> RemoteRunDeleter::query_machines(
    const RemoteRun& run, const AgentRequest& request, const std::function<void(const AgentReply&)>& on_reply) {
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
                                         },
                                     .on_reply = on_reply};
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

std::vector<std::string> record_remaining_machines(const Path& parent_directory, const RemoteRun& run,
                                                   const std::vector<std::string>& names) {
  const ClusterFile cluster = load_cluster_file(run.cluster_file);
  std::set<std::string> missing_names(names.begin(), names.end());
  std::erase_if(missing_names, [&](const std::string& name) { return has_named_machine(cluster, name); });
  std::vector<std::string> remaining_names(missing_names.begin(), missing_names.end());
  store_replica_machines(parent_directory, run.run_id, remaining_names);
  return remaining_names;
}

bool delete_run_directory(const Path& directory, RemoteRunDeleter& deleter) {
  FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) return false;
  const RunArchive archive(directory);
  const RunRecord& record = archive.get_record();
  const bool is_remote = !record.cluster_file.empty();
  const bool may_have_continued = is_remote && read_run_status(directory).state != "finished";
  const std::vector<std::string> replica_machines = read_replica_machine_names(directory);
  if (may_have_continued && was_running_at_last_status(directory) &&
      lacks_run_machines(record.cluster_file, replica_machines)) {
    throw Error(
        "its launcher died, and the run may be running: its cluster file {} is missing or lacks its machines. Restore "
        "that file, or delete the directory if that cluster is retired",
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
  const Path parent_directory = std::filesystem::canonical(directory).parent_path();
  if (is_remote && !read_replica_machines(parent_directory, record.run_id))
    store_replica_machines(parent_directory, record.run_id, replica_machines);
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
