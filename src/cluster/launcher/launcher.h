// Runs a cluster to the end of the tape: progress, scheduled faults, counters and failures.
#pragma once

#include "cluster/launcher/deployment.h"
#include "telemetry/run_status.h"

namespace lomond {

// Each member is optional, and is called on the launcher's thread.
struct RunObserver {
  // For each configuration that the launcher learns.
  std::function<void(const Deployment&)> on_configuration = [](const Deployment&) {};
  // When every node has been ready, and again whenever a node has moved.
  std::function<void(const Deployment&)> on_ready;
  // Once per strategy, after its sessions, its checks and the feed are sealed. The last of its sessions ended on
  // machine_name.
  std::function<void(std::size_t strategy_index, const std::string& machine_name)> on_strategy_sealed =
      [](std::size_t, const std::string&) {};
  // After each rebuild of a journal group, which may have lost sealed streams. It revokes all earlier calls of
  // on_strategy_sealed. Each is repeated once the strategy's seals are proven again.
  std::function<void()> on_seals_revoked = [] {};
  // The machines keep a finished run ready for another launcher to attach, until it is released. If this is set, it
  // receives the function that does so, and should call it once the results are written.
  std::function<void(std::function<void()> release_run)> on_finish;
};

// Every strategy has finished except the suspended ones.
class SuspensionError : public Error {
 public:
  using Error::Error;
};

// After a stop request, to this command or to a machine of its run.
class InterruptionError : public Error {
 public:
  InterruptionError() : Error("interrupted; the same command resumes the run") {}
};

// Launches each batch of strategies in turn. Returns after every stream is sealed and the nodes have stopped. Throws
// InterruptionError, or Error if a node keeps failing; the same call then resumes it. An interrupt is the normal
// end of `lomond serve`, so it returns then too. abandoned_disks holds the values of --abandon-disk.
RunStatus run_cluster(const RunArchive& archive, const ClusterLayout& layout,
                      std::span<const std::string> abandoned_disks, const RunObserver& observer);

}  // namespace lomond
