#include "cluster/launcher/cluster_file_change.h"

#include <algorithm>

#include "base/diagnostic.h"
#include "cluster/agent/remote_machine.h"
#include "spec/remote_run_index.h"

namespace lomond {
namespace {

// Returns whether two machines of each journal group report the run's files.
bool has_cluster_run_files(const RunArchive& archive, const ClusterFile& cluster, Duration timeout) {
  const std::size_t replica_count = std::size_t{archive.get_spec().cluster.journal_groups} * kGroupSize;
  PlacementQuery query{read_launch_files(archive.get_directory(), cluster.machines, replica_count),
                       std::vector<std::optional<StoredLaunch>>(cluster.machines.size())};
  query_machines(
      cluster, FetchPlacement{archive.get_record().run_id, cluster.machines, replica_count},
      [&](MachineIndex machine, const AgentReply& reply) {
        if (const auto* stored = std::get_if<StoredLaunch>(&reply)) query.answers[machine] = *stored;
      },
      [&](Duration elapsed) { return query.has_quorums_with_files() || elapsed >= std::max(timeout, kQueryTimeout); });
  return query.has_quorums_with_files();
}

bool leads_to_run_files(const RunArchive& archive, const Path& cluster_file, Duration timeout) try {
  return has_cluster_run_files(archive, load_cluster_file(cluster_file), timeout);
} catch (const Error&) {
  return false;
}

bool is_stored_cluster_file(const RunArchive& archive, const Path& cluster_file) {
  std::error_code error;
  return std::filesystem::equivalent(archive.get_record().cluster_file, cluster_file, error);
}

}  // namespace

void check_cluster_has_run(const RunArchive& archive, const Path& cluster_file, const ClusterFile& cluster,
                           Duration timeout) {
  const std::string& stored_path = archive.get_record().cluster_file;
  if (stored_path.empty() || is_stored_cluster_file(archive, cluster_file) ||
      has_cluster_run_files(archive, cluster, timeout))
    return;
  throw InputError(
      "the run was launched with the cluster file {}, and {} does not lead to two machines of each journal group with "
      "its files, so resuming could lose commits; check --cluster, the secret, and that `lomond node` of this build "
      "runs",
      stored_path, cluster_file.string());
}

void store_cluster_file_path(const RunArchive& archive, const Path& cluster_file) {
  RunRecord record = archive.get_record();
  record.cluster_file = std::filesystem::absolute(cluster_file);
  const Path path = archive.get_directory() / kRunRecordFile;
  const auto start_time = std::filesystem::last_write_time(path);
  replace_file_durably(path, to_text(encode_run_record(record)));
  std::filesystem::last_write_time(path, start_time);
  update_remote_run(archive.get_directory(), RemoteRun::from_record(record));
}

void update_cluster_file_path(const RunArchive& archive, const Path& cluster_file) try {
  const RunRecord& record = archive.get_record();
  if (!archive.is_journal_remote() || is_stored_cluster_file(archive, cluster_file) ||
      leads_to_run_files(archive, record.cluster_file, kQueryTimeout) ||
      !leads_to_run_files(archive, cluster_file, record.spec.cluster.failure_timeout))
    return;
  store_cluster_file_path(archive, cluster_file);
} catch (const std::exception& error) {
  print_diagnostic("warning: cannot store the path {}: {}\n", cluster_file.string(), error.what());
}

}  // namespace lomond
