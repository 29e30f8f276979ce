#include "cluster/controller/overload_policy.h"

#include <algorithm>
#include <functional>

namespace lomond {
namespace {

// Returns the event delay that enough machines reach to rule out single faults.
Duration find_common_event_delay(const ClusterView& view, const ControlSettings& settings) {
  std::vector<Duration> delays;
  delays.reserve(view.machines.size());
  for (const MachineView& machine : view.machines) delays.push_back(machine.health.load.event_delay);
  const std::size_t count =
      std::max(settings.min_overloaded_machine_count, delays.size() / settings.machines_per_overloaded_machine);
  if (delays.size() < count) return 0;
  const auto delay = delays.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(delays, delay, std::greater());
  return *delay;
}

}  // namespace

void OverloadPolicy::update_overload_factor(ConfigurationDraft& draft) {
  const ControlSettings& settings = draft.setup.settings;
  const Duration delay = find_common_event_delay(draft.view, settings);
  int factor = settings.min_overload_factor;
  draft.overload_factor = std::max(draft.overload_factor, factor);
  while (factor < settings.max_overload_factor && delay > factor * settings.max_normal_event_delay) factor *= 2;
  if (factor > draft.overload_factor) {
    draft.overload_factor = factor;
    draft.add_incident(fmt::format("the machines are overloaded, so one may be silent {} times as long", factor));
  } else if (factor < draft.overload_factor &&
             excessive_factors_.observe_condition(draft.overload_factor, draft.view.now) >=
                 settings.overload_decay_interval) {
    draft.overload_factor /= 2;
  }
}

}  // namespace lomond
