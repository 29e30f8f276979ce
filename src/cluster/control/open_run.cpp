#include "cluster/control/open_run.h"

#include "base/log.h"
#include "cluster/control/remote_journal.h"
#include "spec/run_lock.h"

namespace lomond {

void delete_remote_data(const RunRecord& record) {
  const ClusterFile cluster = load_cluster_file(record.cluster_file);
  const AgentRequest request = DeleteRun{record.run_id};
  EventLoop loop;
  std::set<std::string> pending_names;
  std::string failure;
  std::list<RemoteMachine> machines;
  for (const MachineSpec& spec : cluster.machines) {
    pending_names.insert(spec.name);
    const auto fail = [&](const std::string& reason) {
      failure = fmt::format("machine {}: {}", spec.name, reason);
      pending_names.erase(spec.name);
    };
    machines.emplace_back(loop, spec, cluster.secret, request, record.spec.cluster.failure_timeout,
                          RemoteMachine::Handlers{[] {}, [&](const MachineEvent&) { pending_names.erase(spec.name); },
                                                  fail, [fail] { fail("it does not answer"); }});
  }
  while (!pending_names.empty()) loop.run_once();
  if (!failure.empty()) throw Error("cannot delete the run's journal on {}", failure);
}

RunArchive open_run(const Path& directory) {
  RunArchive archive(directory);
  if (archive.is_journal_remote()) {
    archive.set_store_opener([journal = std::make_shared<RemoteJournal>(archive)] { return journal->open_store(); });
  }
  return archive;
}

bool delete_run(const Path& directory) {
  FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) return false;
  const RunArchive archive(directory);
  try {
    if (!archive.get_record().cluster_file.empty()) delete_remote_data(archive.get_record());
  } catch (const Error& error) {
    // A collected run outlives its cluster.
    if (archive.is_journal_remote()) throw;
    log_error("{}: {}", directory.string(), error.what());
  }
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
