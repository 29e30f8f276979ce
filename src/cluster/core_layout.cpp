#include "cluster/core_layout.h"

namespace lomond {
namespace {

constexpr std::size_t kMinLayoutCoreCount = 24;
constexpr std::size_t kMinLayoutStrategyCount = 64;
// For gateway 0, three replicas and two relays.
constexpr int kDedicatedCoreCount = 6;
// On these, a slow session's worker finds no bulk work.
constexpr int kUrgentOnlyCoreCount = 2;

}  // namespace

CoreLayout plan_core_layout(const RunRecord& record, const CoreList& cores) {
  const RunSpec& spec = record.spec;
  if (cores.size() < kMinLayoutCoreCount || !record.cluster_file.empty() || record.kind != RunKind::kParity ||
      spec.clock != ClockMode::kVirtual || spec.strategies.size() < kMinLayoutStrategyCount ||
      spec.cluster.hosts != 1 || spec.cluster.journal_groups != 1 || spec.cluster.gateways < 2 ||
      spec.cluster.gateways > cores.size() / 2) {
    return {};
  }
  const auto shared_cores = cores.begin() + kDedicatedCoreCount;
  CoreLayout layout{.class_cores = {{shared_cores, cores.end()}, {shared_cores + kUrgentOnlyCoreCount, cores.end()}},
                    .replica_cores = {CoreList{cores[1]}, CoreList{cores[2]}, CoreList{cores[3]}},
                    .live_relay_cores = {cores[4]},
                    .sim_relay_cores = {cores[5]},
                    .gateway_cores = {cores[0]}};
  // A disk with one queue interrupts the last core.
  layout.gateway_cores.insert(layout.gateway_cores.end(), cores.end() - spec.cluster.gateways, cores.end() - 1);
  return layout;
}

}  // namespace lomond
