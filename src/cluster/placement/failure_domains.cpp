#include "cluster/placement/failure_domains.h"

namespace lomond {

bool is_same_machine(const std::vector<MachineSpec>& machines, MachineIndex first, MachineIndex second) {
  if (first == kNoMachine || second == kNoMachine) return false;
  return first == second ||
         (machines[first].shared_address && machines[first].shared_address == machines[second].shared_address);
}

FailureDomains::FailureDomains(const std::vector<MachineSpec>& machines, std::optional<Role> role)
    : machines_(machines) {
  constexpr int kRackCount = 8;
  int listed_count = 0;
  for (const MachineSpec& machine : machines) {
    list_indices_.push_back(listed_count);
    if (!role || machine.has_role(*role)) ++listed_count;
  }
  min_distance_ = (listed_count + kRackCount - 1) / kRackCount;
}

DomainOverlap FailureDomains::count_overlap(MachineIndex machine, std::span<const MachineIndex> others) const {
  DomainOverlap overlap;
  const std::string& zone = machines_[machine].zone;
  for (const MachineIndex other : others) {
    if (other == kNoMachine) continue;
    if (is_same_machine(machines_, machine, other)) ++overlap.machine_count;
    const bool have_zones = !zone.empty() && !machines_[other].zone.empty();
    if (have_zones && zone != machines_[other].zone) continue;
    if (have_zones) ++overlap.zone_count;
    if (std::abs(list_indices_[machine] - list_indices_[other]) < min_distance_) ++overlap.neighbor_count;
  }
  return overlap;
}

}  // namespace lomond
