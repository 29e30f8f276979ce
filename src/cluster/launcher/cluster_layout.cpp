#include "cluster/launcher/cluster_layout.h"

#include "base/hash.h"
#include "base/log.h"
#include "cluster/agent/platform.h"
#include "cluster/agent/remote_machine.h"
#include "cluster/launcher/cluster_file_change.h"
#include "cluster/launcher/fault_schedule.h"
#include "cluster/launcher/preflight/remote_tape.h"
#include "cluster/launcher/preflight/stored_tape_profile.h"
#include "cluster/placement/layout_planner.h"
#include "cluster/placement/local_limits.h"
#include "cluster/placement/machine_selection.h"
#include "runtime/stream/session_reader.h"
#include "telemetry/run_status.h"

namespace lomond {
namespace {

constexpr double kMinTargetIdleShareOfPart = 0.38;
constexpr int kMinOverloadFactorOfPart = 4;

void set_local_topology(ClusterLayout& layout, const RunSpec& spec, RunKind kind) {
  layout.topology = build_topology(layout.batch ? select_batch(spec, *layout.batch) : spec, kind);
  layout.placement.assign(layout.topology.size(), 0);
}

ClusterLayout prepare_local_layout(RunSpec& spec, RunKind kind) {
  ClusterLayout layout{{generate_key(), false, 0, {{"localhost"}}}};
  if (kind == RunKind::kParity) {
    fit_run_to_limits(spec, read_local_limits());
    if (spec.cluster.batch_size < spec.strategies.size()) layout.batch = {0, spec.cluster.batch_size};
  }
  apply_default_shape(spec);
  assign_journal_groups(spec);
  set_local_topology(layout, spec, kind);
  return layout;
}

// Makes spares of the machines for strategies that are in neither list.
ClusterFile confine_cluster(ClusterFile cluster, const std::vector<std::string>& names,
                            const std::vector<MachineIndex>& replica_machines) {
  for (const std::string& name : names) {
    if (std::ranges::count(cluster.machines, name, &MachineSpec::name) == 0)
      throw InputError("--start-on names {}, which is not in the cluster file", name);
  }
  for (MachineIndex index = 0; index < cluster.machines.size() && !names.empty(); ++index) {
    MachineSpec& machine = cluster.machines[index];
    machine.is_spare |= machine.has_role(Role::kHost) && std::ranges::count(names, machine.name) == 0 &&
                        std::ranges::count(replica_machines, index) == 0;
  }
  return cluster;
}

// Runs that start together cannot see each other's loads, and would all choose the same relays and voters. This adds
// less than any node's load, so it only breaks ties.
void randomize_ties(std::vector<MachineSpec>& machines) {
  Random random(get_platform().draw_random_bits());
  for (MachineSpec& machine : machines) machine.other_load += random.draw_fraction();
}

ClusterLayout prepare_remote_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory,
                                    const MachineChoice& choice) {
  ClusterFile cluster = load_cluster_file(cluster_file);
  const StoredPlacement stored =
      read_placement(run_directory, cluster.machines, std::size_t{spec.cluster.journal_groups} * kGroupSize)
          .value_or(StoredPlacement());
  try {
    // The roles are checked before any machine is contacted.
    RunSpec trial_spec = spec;
    plan_layout(trial_spec, kind, cluster, {}, stored.machines);
  } catch (const Error& error) {
    throw InputError("{}: {}", cluster_file.string(), error.what());
  }
  fetch_core_counts(cluster, {spec.cluster.failure_timeout}, !stored.machines.empty());
  resolve_shared_addresses(cluster.machines);
  select_host_machines(cluster.machines, choice.count, stored.machines);
  if (!stored.machines.empty() && std::filesystem::exists(run_directory / kRunRecordFile))
    check_cluster_has_run(RunArchive(run_directory), cluster_file, cluster, spec.cluster.failure_timeout);
  TapeProfile profile;
  if (is_tape_remote(spec, cluster_file)) {
    TapeInspection inspection = RemoteTape(spec, cluster).inspect_tape(spec);
    profile = std::move(inspection.profile);
    spec.cluster.slice_messages = inspection.slice_messages;
  } else if (kind == RunKind::kParity) {
    profile = load_tape_profile(spec.tape_path);
  }
  auto [topology, placement] =
      plan_layout(spec, kind, confine_cluster(cluster, choice.start_names, stored.machines), profile, stored.machines);
  ControlSettings settings;
  if (!choice.start_names.empty()) {
    randomize_ties(cluster.machines);
    settings.min_overload_factor = kMinOverloadFactorOfPart;
    settings.min_target_idle_share = kMinTargetIdleShareOfPart;
  }
  return {.cluster = std::move(cluster),
          .topology = std::move(topology),
          .placement = std::move(placement),
          .settings = settings,
          .tape_profile = std::move(profile)};
}

}  // namespace

void read_previous_step_counts(const Path& previous_directory, std::span<StrategySpec> strategies) {
  std::map<std::string, std::optional<std::uint64_t>> step_counts;
  try {
    for (const auto& [stream, counters] : read_run_status(previous_directory).session_timings) {
      const auto counter = std::ranges::find(counters, "dependent_commits", &CounterValue::name);
      if (counter != counters.end()) step_counts[stream] = counter->value;
    }
  } catch (const Error& error) {
    log_info("the placement ignores the previous run: {}", error.what());
  }
  for (StrategySpec& strategy : strategies) {
    strategy.previous_step_count = step_counts[get_session_stream("live", strategy.live.strategy.name)];
  }
}

ClusterLayout prepare_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory,
                             const MachineChoice& choice) {
  if (std::filesystem::exists(run_directory / kRunRecordFile)) {
    const ClusterShape stored = RunArchive(run_directory).get_spec().cluster;
    spec.cluster.journal_groups = stored.journal_groups;
    spec.cluster.journal_assignments = stored.journal_assignments;
    spec.cluster.home_groups = stored.home_groups;
  }
  ClusterLayout layout = cluster_file.empty() ? prepare_local_layout(spec, kind)
                                              : prepare_remote_layout(spec, kind, cluster_file, run_directory, choice);
  const FaultSchedule schedule(spec.faults, layout.topology);
  return layout;
}

RunSpec select_batch(RunSpec spec, StrategyBatch batch) {
  const auto strategies = std::span(spec.strategies).subspan(batch.first_index, batch.size);
  spec.strategies = std::vector(strategies.begin(), strategies.end());
  return spec;
}

void advance_to_next_batch(ClusterLayout& layout, const RunSpec& spec) {
  const std::size_t first_index = layout.batch->first_index + layout.batch->size;
  layout.batch = {first_index, std::min(layout.batch->size, spec.strategies.size() - first_index)};
  set_local_topology(layout, spec, RunKind::kParity);
}

}  // namespace lomond
