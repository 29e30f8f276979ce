// Divides a cluster among the runs of a sweep. On few machines, a run sends its feed to few, and more of its sessions
// share each round and each set of books. See journal/decisions/sweeps.md.
#pragma once

#include <map>
#include <span>

#include "cluster/placement/cluster_file.h"
#include "spec/run_spec.h"

namespace lomond {

class MachinePool {
 public:
  // `machines` have their core counts. run_count runs will take machines, at most job_count at a time.
  MachinePool(std::vector<MachineSpec> machines, std::span<const StrategySpec> strategies, std::size_t run_count,
              std::size_t job_count);

  // The runs at a time. With 1, the cluster is not divided.
  std::size_t get_part_count() const { return part_count_; }
  // Returns the names of an equal share of the unused machines, for one of waiting_count runs. Requires that fewer than
  // get_part_count() runs hold machines. A resumed run gets replica_machines, which have its journal.
  std::vector<std::string> take_machines(std::size_t waiting_count, std::span<const std::string> replica_machines);
  bool has_unused_machine() const;
  // Takes a further machine for a run that holds `names`, if one is unused.
  std::optional<std::string> take_further_machine(std::span<const std::string> names);
  // Those that can run strategies and have answered.
  std::vector<std::string> list_machines() const;
  void release_machines(std::span<const std::string> names);
  // Applies an edit of the cluster file. A new machine serves one run.
  void update_machines(std::vector<MachineSpec> machines);

 private:
  std::vector<std::string> select_unused_machines(std::size_t waiting_count) const;

  std::vector<MachineSpec> machines_;
  // By the name of each machine that can run strategies: for how many more runs it has cores.
  std::map<std::string, std::ptrdiff_t> free_counts_;
  std::size_t part_count_ = 1;
  std::size_t taken_part_count_ = 0;
};

}  // namespace lomond
