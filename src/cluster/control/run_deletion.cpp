#include "cluster/control/run_deletion.h"

#include <list>

#include "cluster/control/credentials.h"
#include "cluster/control/detached_run.h"
#include "cluster/control/remote_machine.h"
#include "spec/run_archive.h"
#include "spec/run_lock.h"

namespace lomond {
namespace {

// What a run writes in its output directory, apart from run.bin, remote.bin and the lock. See docs/formats.md.
constexpr std::array kRunSubdirectoryNames = {"builds", "inputs",    "journal",         "journal.partial",
                                              "logs",   "old-disks", "pending-results", "unpacked"};
constexpr std::array kRunContentFileNames = {"annotations.txt", "endpoints.json", "launch.bin", "placement.bin",
                                             "report.html",     "spec.toml",      "status.bin", "summary.json",
                                             "table.txt",       "verdicts.jsonl"};

// The paths need not exist. Throws Error if one contains another run.
std::vector<Path> list_run_content(const RunArchive& archive) {
  std::vector<Path> paths;
  const auto add_file = [&](const Path& path) { paths.insert(paths.end(), {path, path.string() + ".tmp"}); };
  for (const char* name : kRunContentFileNames) add_file(archive.get_directory() / name);
  for (const OutsideSession& session : archive.get_spec().sessions) {
    if (session.password_file.empty()) add_file(get_password_path(archive.get_directory(), session));
  }
  for (const char* name : kRunSubdirectoryNames) {
    const Path& directory = paths.emplace_back(archive.get_directory() / name);
    if (!std::filesystem::is_directory(std::filesystem::symlink_status(directory))) continue;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.path().filename() == kRunRecordFile && !entry.is_symlink())
        throw Error("it contains another run, {}; move or delete that first", entry.path().parent_path().string());
    }
  }
  return paths;
}

}  // namespace

std::map<std::string, std::string> RemoteRunDeleter::delete_files(const RemoteRun& run, bool keeps_attached_run) {
  const ClusterFile cluster = load_cluster_file(run.cluster_file);
  const AgentRequest request = DeleteRun{
      run.run_id, keeps_attached_run ? std::optional(identify_directory(run.launch_directory)) : std::nullopt};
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
  for (const Path& path : list_run_content(archive)) std::filesystem::remove_all(path);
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
