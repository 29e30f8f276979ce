#include "sweep/machine_pool.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/placement/machine_selection.h"

namespace lomond {
namespace {

constexpr std::size_t kMinMachinesPerRun = 4;
// Their processes and books fit in the 4 GB of a small machine.
constexpr std::size_t kMaxStrategiesPerMachine = 50;
constexpr std::size_t kCoresPerRun = 8;

bool can_run_strategies(const MachineSpec& machine) { return !machine.is_standby() && machine.has_role(Role::kHost); }

std::size_t count_required_machines(std::span<const StrategySpec> strategies) {
  const std::size_t python_count = std::ranges::count(
      strategies, StrategyKind::kPython, [](const StrategySpec& strategy) { return strategy.sim.strategy.kind; });
  // A Python strategy needs more memory.
  return std::max(kMinMachinesPerRun, (strategies.size() + python_count / 2) / kMaxStrategiesPerMachine);
}

}  // namespace

MachinePool::MachinePool(std::vector<MachineSpec> machines, std::span<const StrategySpec> strategies,
                         std::size_t run_count, std::size_t job_count)
    : machines_(std::move(machines)) {
  std::size_t capacity = 0;
  for (const MachineSpec& machine : machines_) {
    if (!can_run_strategies(machine)) continue;
    const std::size_t count = std::max<std::size_t>(machine.core_count / kCoresPerRun, 1);
    free_counts_[machine.name] = static_cast<std::ptrdiff_t>(count);
    capacity += count;
  }
  const std::size_t required_count = count_required_machines(strategies);
  if (free_counts_.size() < required_count || run_count == 0) return;
  const std::size_t max_part_count = std::min(capacity / required_count, job_count);
  // Equal waves leave no machines idle during the last one.
  const std::size_t wave_count = (run_count + max_part_count - 1) / max_part_count;
  part_count_ = (run_count + wave_count - 1) / wave_count;
  // Runs share as few machines as possible.
  for (std::ptrdiff_t limit = std::ranges::max(std::views::values(free_counts_)); limit > 1; --limit) {
    capacity -= std::ranges::count(std::views::values(free_counts_), limit);
    if (capacity < part_count_ * required_count) break;
    for (auto& [name, count] : free_counts_) count = std::min(count, limit - 1);
  }
}

std::vector<std::string> MachinePool::select_unused_machines(std::size_t waiting_count) const {
  std::vector<MachineSpec> machines = machines_;
  std::size_t capacity = 0;
  for (const auto& [name, free_count] : free_counts_) capacity += std::max<std::ptrdiff_t>(free_count, 0);
  const std::size_t part_count = std::min(waiting_count, part_count_ - taken_part_count_);
  const std::size_t share = capacity / part_count;
  const bool is_smaller_part = capacity % part_count != 0;
  for (MachineSpec& machine : machines) {
    const auto entry = free_counts_.find(machine.name);
    const std::ptrdiff_t free_count = entry == free_counts_.end() ? 0 : entry->second;
    machine.is_spare = free_count <= 0;
    // The selection prefers the lowest load. The smaller parts get the fastest machines, and the others mix the rest.
    const Duration rank = (is_smaller_part ? machine.probe_time : 0) - free_count * kSecond;
    machine.other_load = static_cast<double>(rank) * machine.core_count;
  }
  // Resumed runs may hold more than their shares.
  if (std::min(share, count_host_machines(machines)) < kMinMachinesPerRun) {
    for (MachineSpec& machine : machines) machine.is_spare = !free_counts_.contains(machine.name);
  }
  select_host_machines(machines, std::max(share, kMinMachinesPerRun), {});
  std::vector<std::string> names;
  for (const MachineSpec& machine : machines) {
    if (!machine.is_spare) names.push_back(machine.name);
  }
  return names;
}

std::vector<std::string> MachinePool::take_machines(std::size_t waiting_count,
                                                    std::span<const std::string> replica_machines) {
  std::set<std::string> stored_names(replica_machines.begin(), replica_machines.end());
  std::erase_if(stored_names, [this](const std::string& name) { return !free_counts_.contains(name); });
  std::vector<std::string> names = stored_names.size() >= kMinMachinesPerRun
                                       ? std::vector(stored_names.begin(), stored_names.end())
                                       : select_unused_machines(waiting_count);
  for (const std::string& name : names) --free_counts_.at(name);
  ++taken_part_count_;
  return names;
}

bool MachinePool::has_unused_machine() const {
  return std::ranges::any_of(free_counts_, [](const auto& entry) { return entry.second > 0; });
}

std::optional<std::string> MachinePool::take_further_machine(std::span<const std::string> names) {
  for (auto& [name, free_count] : free_counts_) {
    if (free_count <= 0 || std::ranges::count(names, name) > 0) continue;
    --free_count;
    return name;
  }
  return std::nullopt;
}

std::vector<std::string> MachinePool::list_machines() const {
  const auto names = std::views::keys(free_counts_);
  return {names.begin(), names.end()};
}

void MachinePool::release_machines(std::span<const std::string> names) {
  for (const std::string& name : names) ++free_counts_.at(name);
  --taken_part_count_;
}

void MachinePool::update_machines(std::vector<MachineSpec> machines) {
  std::map<std::string, std::ptrdiff_t> free_counts;
  for (MachineSpec& machine : machines) {
    if (const auto known = std::ranges::find(machines_, machine.name, &MachineSpec::name); known != machines_.end()) {
      machine.core_count = known->core_count;
      machine.probe_time = known->probe_time;
      machine.is_absent = known->is_absent;
    }
    if (!can_run_strategies(machine)) continue;
    free_counts[machine.name] = free_counts_.contains(machine.name) ? free_counts_.at(machine.name) : 1;
  }
  machines_ = std::move(machines);
  free_counts_ = std::move(free_counts);
}

}  // namespace lomond
