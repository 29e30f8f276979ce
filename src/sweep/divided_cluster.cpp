#include "sweep/divided_cluster.h"

#include <algorithm>

#include "base/diagnostic.h"
#include "cluster/agent/remote_machine.h"
#include "cluster/launcher/cluster_file_change.h"
#include "cluster/placement/placement.h"
#include "spec/run_lock.h"
#include "telemetry/run_status.h"

namespace lomond {
namespace {

std::vector<MachineSpec> fetch_machines(ClusterFile cluster, const RunSpec& spec) {
  fetch_core_counts(cluster, {spec.cluster.failure_timeout}, false);
  return std::move(cluster.machines);
}

}  // namespace

DividedCluster::DividedCluster(const Path& cluster_file, const RunSpec& spec, std::size_t run_count,
                               std::size_t job_count)
    : edit_detector_(cluster_file),
      whole_(load_whole_cluster(cluster_file)),
      pool_(fetch_machines(whole_.cluster, spec), spec.strategies, run_count, job_count) {}

std::vector<std::string> DividedCluster::add_run(const Path& run_directory, std::size_t waiting_count) {
  parts_[run_directory] = pool_.take_machines(waiting_count, read_replica_machine_names(run_directory));
  std::vector<std::string> options{"--cluster", write_part(run_directory)};
  for (const std::string& name : parts_.at(run_directory)) options.insert(options.end(), {"--start-on", name});
  return options;
}

void DividedCluster::remove_run(const Path& run_directory, bool is_finished) try {
  pool_.release_machines(parts_.extract(run_directory).mapped());
  if (!is_finished) return;
  if (const FileDescriptor lock = lock_run_directory(run_directory); lock.is_open())
    store_cluster_file_path(RunArchive(run_directory), edit_detector_.get_path());
} catch (const std::exception& error) {
  print_diagnostic("warning: {} keeps the cluster file of its part: {}\n", run_directory.string(), error.what());
}

void DividedCluster::update_parts(std::size_t waiting_count) try {
  std::set<Path> changed_runs;
  if (edit_detector_.poll_edit(ControlSettings().cluster_file_settle_time)) {
    apply_edit();
    for (const auto& [run_directory, names] : parts_) changed_runs.insert(run_directory);
  }
  if (waiting_count == 0 || parts_.size() == get_part_count()) distribute_unused_machines(changed_runs);
  for (const Path& run_directory : changed_runs) write_part(run_directory);
} catch (const Error& error) {
  print_diagnostic("warning: the running runs keep their machines: {}\n", error.what());
}

void DividedCluster::apply_edit() {
  whole_ = load_whole_cluster(edit_detector_.get_path());
  pool_.update_machines(whole_.cluster.machines);
  const std::vector<std::string> machines = pool_.list_machines();
  for (auto& [run_directory, names] : parts_)
    std::erase_if(names, [&](const std::string& name) { return !std::ranges::binary_search(machines, name); });
}

// Each machine goes to the run with the most remaining work for each of its machines.
void DividedCluster::distribute_unused_machines(std::set<Path>& changed_runs) {
  if (!pool_.has_unused_machine()) return;
  std::map<Path, double> remaining_shares;
  for (const auto& [run_directory, names] : parts_)
    remaining_shares[run_directory] = 1 - read_run_status(run_directory).progress;
  while (!remaining_shares.empty()) {
    const Path run_directory = std::ranges::max_element(remaining_shares, {}, [this](const auto& entry) {
                                 return entry.second / static_cast<double>(parts_.at(entry.first).size() + 1);
                               })->first;
    std::vector<std::string>& names = parts_.at(run_directory);
    if (const std::optional<std::string> name = pool_.take_further_machine(names)) {
      names.push_back(*name);
      changed_runs.insert(run_directory);
    } else {
      remaining_shares.erase(run_directory);
    }
  }
}

Path DividedCluster::write_part(const Path& run_directory) const {
  const std::vector<std::string>& machines = parts_.at(run_directory);
  std::set<std::string> names(machines.begin(), machines.end());
  for (const std::string& name : read_replica_machine_names(run_directory)) names.insert(name);
  Path part_file = Path(run_directory).concat(".cluster.toml");
  write_part_file(part_file, whole_, std::move(names), pool_.list_machines());
  return part_file;
}

}  // namespace lomond
