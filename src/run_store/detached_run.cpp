#include "run_store/detached_run.h"

#include "cluster/agent/remote_machine.h"
#include "spec/run_lock.h"

namespace lomond {

bool is_running_on_cluster(const RunRecord& record) {
  if (!std::filesystem::exists(record.cluster_file)) return false;  // A local run, or a retired cluster.
  const ClusterFile cluster = load_cluster_file(record.cluster_file);
  bool is_running = false;
  std::size_t reply_count = 0;
  query_machines(
      cluster, ListLaunches{},
      [&](MachineIndex, const AgentReply& reply) {
        const auto* launches = std::get_if<std::vector<LaunchSummary>>(&reply);
        if (launches == nullptr) return;
        ++reply_count;
        is_running |= std::ranges::any_of(*launches, [&](const LaunchSummary& launch) {
          return launch.run_id == record.run_id && launch.phase == RunPhase::kRunning;
        });
      },
      [&](Duration elapsed) {
        const bool has_majority = 2 * reply_count > cluster.machines.size();
        return is_running || elapsed >= (has_majority ? kQueryTimeout : 2 * kQueryTimeout);
      });
  if (is_running || 2 * reply_count > cluster.machines.size()) return is_running;
  throw Error("the run is unfinished and may be running: only {} of {} machines run `lomond node` of this build",
              reply_count, cluster.machines.size());
}

RunStatus fetch_run_status(const RunArchive& archive) {
  RunStatus status = read_run_status(archive.get_directory());
  if (status.state != "interrupted" || find_run_lock_holder(archive.get_directory())) return status;
  try {
    if (is_running_on_cluster(archive.get_record())) status.state = "detached";
  } catch (const Error&) {
    // The stored status needs neither the machines nor their secret.
  }
  return status;
}

}  // namespace lomond
