// Computes each strategy's verdicts on a machine of the cluster, so that the launcher need not read the journal.
#pragma once

#include <condition_variable>
#include <set>

#include "cluster/controller/state/configuration.h"
#include "parity/report/run_verdicts.h"
#include "run_store/remote_journal.h"

namespace lomond {

inline constexpr const char* kVerdictTaskCommand = "internal-verdict";

class RemoteEvaluator {
 public:
  // `previous` may be null.
  RemoteEvaluator(const RunArchive& archive, const ClusterFile& cluster, const StoredOutcome* previous)
      : archive_(archive), cluster_(cluster), previous_(previous) {}

  // Running tasks leave the machines that `configuration` has given up.
  void follow_configuration(const LaunchSetup& setup, const Configuration& configuration);
  // The machine must have run a host of the run, so that it has the builds. Another one replaces it if it leaves or is
  // lost. Throws Error if the task fails, or its machine does not answer. Any thread may call it.
  StrategyResult evaluate_on_machine(const std::string& machine_name, std::size_t strategy_index, const RunReader& run);

  // As open_run for the running run, but with the file servers that the verdict tasks use.
  RunArchive open_archive();

 private:
  // Waits until another request fits. Destroying the result releases its memory.
  std::shared_ptr<void> reserve_task_memory(const RunReader& run);
  std::string choose_machine(const std::string& preferred_name, std::size_t strategy_index) const;
  MachineSpec find_machine(const std::string& name) const;
  // The servers of the replicas, which start again when the launcher has stored another placement.
  std::shared_ptr<const RemoteJournal> open_journal();
  bool is_feed_intact(const RunReader& run);
  StrategyResult run_task(std::string machine_name, std::size_t strategy_index, bool is_feed_checked);

  const RunArchive& archive_;
  const ClusterFile& cluster_;
  const StoredOutcome* previous_;
  mutable std::mutex machine_mutex_;  // Guards the next two.
  std::set<std::string> departed_machines_;
  std::vector<std::string> host_machines_;  // Those that remain. Only they are known to load strategies.
  std::mutex journal_mutex_;
  std::shared_ptr<const RemoteJournal> journal_;
  std::vector<std::string> replica_machines_;  // When journal_ was opened.
  std::mutex task_mutex_;                      // Guards the next three.
  std::condition_variable task_ended_;
  std::size_t task_count_ = 0;
  Bytes contents_;  // Of every request. It is constant from the first task on.
  std::once_flag feed_flag_;
  bool is_feed_intact_ = false;
};

// The process of kVerdictTaskCommand.
void run_verdict_task();

}  // namespace lomond
