// Which machines can fail together.
#pragma once

#include "cluster/placement/cluster_file.h"

namespace lomond {

// Returns whether both are one physical machine, so that two replicas on them are no quorum. kNoMachine is none.
bool is_same_machine(const std::vector<MachineSpec>& machines, MachineIndex first, MachineIndex second);

// How many of some machines are in each failure domain of another one. Less is better.
struct DomainOverlap {
  int machine_count = 0;
  int zone_count = 0;
  int neighbor_count = 0;

  auto operator<=>(const DomainOverlap&) const = default;
};

// Adjacent entries of a cluster file often share a rack, so machines within an eighth of the list are *neighbors*.
class FailureDomains {
 public:
  // The list consists of the machines with `role`, or of all.
  explicit FailureDomains(const std::vector<MachineSpec>& machines, std::optional<Role> role = std::nullopt);

  // `others` may contain kNoMachine.
  DomainOverlap count_overlap(MachineIndex machine, std::span<const MachineIndex> others) const;

 private:
  const std::vector<MachineSpec>& machines_;
  std::vector<int> list_indices_;
  int min_distance_ = 0;
};

}  // namespace lomond
