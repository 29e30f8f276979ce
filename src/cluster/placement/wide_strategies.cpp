#include "cluster/placement/wide_strategies.h"

#include <algorithm>
#include <numeric>

namespace lomond {
namespace {

// Of the tape. On two machines, a strategy with less ends about as early as the sequencer.
constexpr double kMinReservingMessageShare = 0.2;
constexpr std::size_t kMachinesPerWideStrategy = 4;
// Far above any planned load.
constexpr double kReservationLoad = 1e6;

double estimate_session_load(const LoadModel& model, SessionAssignment session) {
  return model.estimate_added_load(session, {}).get_total() + model.estimate_feed_load(session.strategy_index, {});
}

double estimate_strategy_load(const LoadModel& model, std::uint32_t index) {
  return estimate_session_load(model, {SessionPath::kLive, index}) +
         estimate_session_load(model, {SessionPath::kSim, index});
}

}  // namespace

std::vector<WideStrategy> reserve_wide_machines(const LoadModel& model, std::span<MachineSpec> machines,
                                                std::span<const MachineIndex> host_machines) {
  std::vector<MachineIndex> candidates;
  double core_count = 0;
  for (const MachineIndex index : host_machines) {
    core_count += machines[index].core_count;
    if (machines[index].core_count == 1 && machines[index].has_role(Role::kGateway)) candidates.push_back(index);
  }
  std::ranges::stable_sort(candidates, {}, [&](MachineIndex index) {
    return std::pair(machines[index].other_load, machines[index].probe_time);
  });

  std::vector<std::uint32_t> indices(model.get_strategy_count());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(),
                           [&](std::uint32_t index) { return model.get_message_share(index); });
  double load = LoadModel::estimate_service_load();
  for (const std::uint32_t index : indices) load += estimate_strategy_load(model, index);

  std::vector<WideStrategy> strategies;
  std::span<const MachineIndex> free_machines = candidates;
  for (const std::uint32_t index : indices) {
    load -= estimate_strategy_load(model, index);
    load += kMachinesPerWideStrategy * model.estimate_feed_load(index, {});  // The others forward it.
    core_count -= kMachinesPerWideStrategy;
    if (model.get_message_share(index) < kMinReservingMessageShare || free_machines.size() < kMachinesPerWideStrategy ||
        estimate_session_load(model, {SessionPath::kLive, index}) * core_count <= load)
      break;
    strategies.push_back({index, free_machines[0], free_machines[1], free_machines[2], free_machines[3]});
    for (const MachineIndex machine : free_machines.first(kMachinesPerWideStrategy))
      machines[machine].other_load += kReservationLoad;
    free_machines = free_machines.subspan(kMachinesPerWideStrategy);
  }
  return strategies;
}

}  // namespace lomond
