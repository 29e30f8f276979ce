#include "cluster/control/abandonment.h"

#include "cluster/control/remote_journal.h"

namespace lomond {
namespace {

journal::FileCheck check_local_replica(const RunArchive& archive, NodeIndex replica) {
  auto groups =
      journal::find_replica_groups(archive.get_journal_directory(), archive.get_record().get_journal_identity());
  if (groups.empty()) return {.damage = "its directory is missing"};
  journal::ReplicaDirectory& directory = groups.at(replica / kGroupSize).at(replica % kGroupSize);
  directory.scan_files();
  return directory.check_files();
}

}  // namespace

void check_remaining_disks(const RunArchive& archive, const LaunchSetup& setup, const StoredPlacement& placement,
                           const std::set<NodeIndex>& abandoned_replicas) {
  if (abandoned_replicas.empty()) return;
  std::optional<RemoteJournal> remote_journal;
  if (!setup.is_local) remote_journal.emplace(archive, placement);
  for (const NodeIndex replica : abandoned_replicas) {
    for (const NodeIndex peer : get_peers(replica)) {
      const journal::FileCheck check = remote_journal
                                           ? std::get<journal::FileCheck>(remote_journal->open_store()->query_replica(
                                                 peer, journal::FileCheckRequest{}))
                                           : check_local_replica(archive, peer);
      if (!check.damage && !check.is_unrecovered) continue;
      throw InputError(
          "abandoning the disk of {0} could lose commits, because {1} on {2} has not recovered from it: {3}. Restore "
          "the "
          "disk of {0} and resume with it",
          setup.topology[replica].name, setup.topology[peer].name, setup.machines[placement.machines[peer]].name,
          check.damage.value_or("its directory was empty or damaged"));
    }
  }
}

}  // namespace lomond
