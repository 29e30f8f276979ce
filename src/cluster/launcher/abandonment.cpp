#include "cluster/launcher/abandonment.h"

#include "base/parallel.h"
#include "journal/directory/replica_markers.h"
#include "run_store/remote_journal.h"

namespace lomond {
namespace {

std::optional<journal::ReplicaDirectory> scan_local_replica(const RunArchive& archive, NodeIndex replica) {
  auto groups =
      journal::find_replica_groups(archive.get_journal_directory(), archive.get_record().get_journal_identity());
  if (groups.empty()) return std::nullopt;
  journal::ReplicaDirectory& directory = groups.at(replica / kGroupSize).at(replica % kGroupSize);
  directory.scan_files();
  return std::move(directory);
}

class ReplicaFileVerifier {
 public:
  ReplicaFileVerifier(const RunArchive& archive, const LaunchSetup& setup, const StoredPlacement& placement,
                      const ReplicaFileVerification& replacement)
      : archive_(archive), replacement_(replacement) {
    if (!setup.is_local && !replacement) remote_journal_.emplace(archive, placement);
  }

  journal::FileVerification check_replica(NodeIndex replica) {
    if (replacement_) return replacement_(replica);
    if (remote_journal_)
      return std::get<journal::FileVerification>(remote_journal_->open_group(replica / kGroupSize)
                                                     ->query_replica(replica, journal::FileVerificationRequest{}));
    const std::optional<journal::ReplicaDirectory> directory = scan_local_replica(archive_, replica);
    return directory ? directory->check_files() : journal::FileVerification{.damage = "its directory is missing"};
  }

 private:
  const RunArchive& archive_;
  const ReplicaFileVerification& replacement_;
  std::optional<RemoteJournal> remote_journal_;
};

}  // namespace

std::set<NodeIndex> check_remaining_disks(const RunArchive& archive, const LaunchSetup& setup,
                                          const StoredPlacement& placement,
                                          const std::set<NodeIndex>& abandoned_replicas,
                                          const ReplicaFileVerification& check_files) {
  constexpr std::size_t kCheckThreadCount = 32;
  // An abandoned replica and its peer. A group with two abandoned ones is rebuilt in any case.
  std::vector<std::pair<NodeIndex, NodeIndex>> pairs;
  for (const NodeIndex replica : abandoned_replicas) {
    const auto [first_peer, second_peer] = get_peers(replica);
    if (!abandoned_replicas.contains(first_peer) && !abandoned_replicas.contains(second_peer))
      pairs.insert(pairs.end(), {{replica, first_peer}, {replica, second_peer}});
  }
  if (pairs.empty()) return {};
  ReplicaFileVerifier checker(archive, setup, placement, check_files);
  std::vector<journal::FileVerification> checks(pairs.size());
  run_in_parallel(pairs.size(), kCheckThreadCount,
                  [&](std::size_t index) { checks[index] = checker.check_replica(pairs[index].second); });
  std::set<NodeIndex> damaged_replicas;
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    const auto [replica, peer] = pairs[index];
    if (!checks[index].damage && !checks[index].is_unrecovered) continue;
    damaged_replicas.insert(peer);
    if (setup.can_recompute()) continue;
    throw InputError(
        "abandoning the disk of {0} could lose commits, because {1} on {2} has not recovered from it: {3}. Restore "
        "the disk of {0} and resume with it",
        setup.topology[replica].name, setup.topology[peer].name, setup.machines[placement.machines[peer]].name,
        checks[index].damage.value_or("its directory was empty or damaged"));
  }
  return damaged_replicas;
}

// A replica serves only after both peers have learned its incarnation. If one peer's files were those of an earlier
// stop, the other's would therefore have other incarnations. One backup can hold two replicas of a machine.
bool are_peers_complete(const RunArchive& archive, const LaunchSetup& setup, const StoredPlacement& placement,
                        NodeIndex replica, const ReplicaFileVerification& check_files) {
  const auto [first_peer, second_peer] = get_peers(replica);
  if (setup.are_colocated(placement.machines[first_peer], placement.machines[second_peer])) return false;
  ReplicaFileVerifier checker(archive, setup, placement, check_files);
  std::set<std::string> incarnations;
  for (const NodeIndex peer : get_peers(replica)) {
    if (std::ranges::count(placement.unrecovered_replicas, peer) > 0) return false;
    const journal::FileVerification check = checker.check_replica(peer);
    if (check.damage || check.is_unrecovered || check.shutdown_incarnations.empty()) return false;
    incarnations.insert(check.shutdown_incarnations);
  }
  return incarnations.size() == 1;
}

std::set<NodeIndex> find_replaceable_directories(const RunArchive& archive, const LaunchSetup& setup,
                                                 const StoredPlacement& placement) {
  const auto get_path = [&](NodeIndex replica) {
    return archive.get_journal_directory() / setup.topology[replica].name;
  };
  std::set<NodeIndex> replicas;
  for (NodeIndex replica = 0; replica < placement.machines.size(); ++replica) {
    // A replica creates a missing directory itself, and after a crash the scan would be long and useless.
    if (!exists(symlink_status(get_path(replica))) ||
        read_shutdown_incarnations(get_path(get_peers(replica)[0])).empty())
      continue;
    const std::optional<journal::ReplicaDirectory> directory = scan_local_replica(archive, replica);
    if (directory && !directory->disk && !directory->is_foreign &&
        are_peers_complete(archive, setup, placement, replica))
      replicas.insert(replica);
  }
  return replicas;
}

}  // namespace lomond
