#include "run_store/abandoned_disks.h"

#include "cluster/controller/placement_query.h"
#include "run_store/remote_journal.h"

namespace lomond {
namespace {

struct AbandonedDisk {
  NodeIndex replica = 0;
  MachineIndex machine = 0;
};

std::vector<AbandonedDisk> find_abandoned_disks(const RunRecord& record, const ClusterFile& cluster,
                                                const StoredPlacement& placement) {
  std::vector<AbandonedDisk> disks;
  const auto add_disks = [&](MachineIndex machine, const AgentReply& reply) {
    const auto* stored = std::get_if<StoredLaunch>(&reply);
    if (stored == nullptr) return;
    for (const auto& [replica, origin] : stored->replicas) {
      if (!origin && replica < placement.machines.size() && placement.machines[replica] != machine)
        disks.push_back({replica, machine});
    }
  };
  query_machines(cluster, FetchPlacement{record.run_id, cluster.machines, placement.machines.size()}, add_disks,
                 [](Duration elapsed) { return elapsed >= kQueryTimeout; });
  return disks;
}

}  // namespace

// A commit that the survivor lacks is on both other disks, and only the two together prove it.
std::vector<RunArchive> open_abandoned_disks(const Path& run_directory) {
  const RunArchive archive(run_directory);
  const RunRecord& record = archive.get_record();
  if (!std::filesystem::exists(record.cluster_file)) return {};
  const ClusterFile cluster = load_cluster_file(record.cluster_file);
  const std::optional<StoredPlacement> placement =
      read_placement(run_directory, cluster.machines, record.spec.cluster.get_stream_groups().group_count * kGroupSize);
  if (!placement) return {};
  const std::vector<AbandonedDisk> disks = find_abandoned_disks(record, cluster, *placement);
  std::vector<RunArchive> archives;
  for (const AbandonedDisk& first : disks) {
    for (const AbandonedDisk& second : disks) {
      if (first.replica >= second.replica || first.replica / kGroupSize != second.replica / kGroupSize) continue;
      StoredPlacement former_placement{placement->machines};
      for (const NodeIndex peer : get_peers(first.replica)) former_placement.machines[peer] = kNoMachine;
      for (const AbandonedDisk& disk : {first, second}) former_placement.machines[disk.replica] = disk.machine;
      archives.emplace_back(archive).set_store_opener(
          [journal = std::make_shared<RemoteJournal>(archive, former_placement)] { return journal->open_store(); });
    }
  }
  return archives;
}

}  // namespace lomond
