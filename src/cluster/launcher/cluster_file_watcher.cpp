#include "cluster/launcher/cluster_file_watcher.h"

#include <set>

#include "base/log.h"

namespace lomond {
namespace {

// An editor may remove the file for a moment.
std::string read_file_or_nothing(const Path& path) try { return read_file(path); } catch (const Error&) {
  return "";
}

}  // namespace

bool EditDetector::poll_edit(Duration settle_time) {
  if (std::string content = read_file_or_nothing(path_); content != content_) {
    content_ = std::move(content);
    edit_time_ = get_monotonic_time();
    return false;
  }
  if (!edit_time_ || get_monotonic_time() - *edit_time_ < settle_time) return false;
  edit_time_.reset();
  return true;
}

std::optional<MembershipChange> ClusterFileWatcher::poll_change(const LaunchPlan& plan,
                                                                const Configuration& configuration) {
  const std::vector<MachineSpec>& launch_machines = plan.setup.machines;
  if (detector_.poll_edit(plan.setup.settings.cluster_file_settle_time)) load_edit(launch_machines);
  if (!machines_) return std::nullopt;

  MembershipChange change{plan.number, configuration.membership_change_count};
  std::set<std::string_view> unknown_names;
  for (const AddedMachine& machine : *machines_) unknown_names.insert(machine.spec.name);
  bool has_difference = false;
  for (MachineIndex machine = 0; machine < launch_machines.size(); ++machine) {
    const bool is_removed = unknown_names.erase(launch_machines[machine].name) == 0;
    if (is_removed) change.removed_machines.push_back(machine);
    has_difference |= is_removed != configuration.machines[machine].is_removed;
  }
  std::ranges::copy_if(*machines_, std::back_inserter(change.added_machines),
                       [&](const AddedMachine& machine) { return unknown_names.contains(machine.spec.name); });
  return has_difference || !change.added_machines.empty() ? std::optional(change) : std::nullopt;
}

void ClusterFileWatcher::load_edit(const std::vector<MachineSpec>& launch_machines) try {
  const bool has_shared_addresses =
      std::ranges::any_of(launch_machines, [](const MachineSpec& spec) { return spec.shared_address.has_value(); });
  std::vector<AddedMachine> machines;
  for (const MachineSpec& spec : load_cluster_file(detector_.get_path()).machines) {
    AddedMachine& machine = machines.emplace_back(AddedMachine{spec});
    const auto known = std::ranges::find(launch_machines, spec.name, &MachineSpec::name);
    if (known == launch_machines.end()) {
      machine.agent = resolve_machine(spec);
      if (has_shared_addresses) machine.spec.shared_address = machine.agent.address;
    } else if (!known->has_same_settings(spec)) {
      log_error("the new settings of machine {} apply only once the run is resumed", spec.name);
    }
  }
  machines_ = std::move(machines);
} catch (const Error& error) {
  log_error("the run ignores the edit of its cluster file: {}", error.what());
}

}  // namespace lomond
