#include "cluster/launcher/cluster_layout.h"

#include "base/log.h"
#include "cluster/agent/remote_machine.h"
#include "cluster/launcher/cluster_file_change.h"
#include "cluster/launcher/fault_schedule.h"
#include "cluster/launcher/preflight/remote_tape.h"
#include "cluster/placement/descriptor_limit.h"
#include "cluster/placement/layout_planner.h"
#include "io/process.h"
#include "runtime/stream/session_reader.h"
#include "telemetry/run_status.h"

namespace lomond {
namespace {

ClusterLayout prepare_local_layout(RunSpec& spec, RunKind kind) {
  const bool has_default_hosts = spec.cluster.hosts == 0;
  apply_default_shape(spec);
  if (kind == RunKind::kParity) fit_hosts_to_descriptor_limit(spec, has_default_hosts, get_max_descriptor_count());
  assign_journal_groups(spec);
  ClusterLayout layout{{generate_key(), false, 0, {{"localhost"}}}, build_topology(spec, kind), {}};
  layout.placement.resize(layout.topology.size());
  return layout;
}

ClusterLayout prepare_remote_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory) {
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
  if (!stored.machines.empty() && std::filesystem::exists(run_directory / kRunRecordFile))
    check_cluster_has_run(RunArchive(run_directory), cluster_file, cluster, spec.cluster.failure_timeout);
  TapeProfile profile;
  if (is_tape_remote(spec, cluster_file)) {
    TapeSurvey survey = RemoteTape(spec, cluster).survey_tape(spec);
    profile = std::move(survey.profile);
    spec.cluster.slice_messages = survey.slice_messages;
  } else if (kind == RunKind::kParity) {
    profile = read_tape_profile(spec.tape_path);
  }
  auto [topology, placement] = plan_layout(spec, kind, cluster, profile, stored.machines);
  return {std::move(cluster), std::move(topology), std::move(placement)};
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

ClusterLayout prepare_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory) {
  if (std::filesystem::exists(run_directory / kRunRecordFile)) {
    const ClusterShape stored = RunArchive(run_directory).get_spec().cluster;
    spec.cluster.journal_groups = stored.journal_groups;
    spec.cluster.journal_assignments = stored.journal_assignments;
    spec.cluster.home_groups = stored.home_groups;
  }
  ClusterLayout layout = cluster_file.empty() ? prepare_local_layout(spec, kind)
                                              : prepare_remote_layout(spec, kind, cluster_file, run_directory);
  const FaultSchedule schedule(spec.faults, layout.topology);
  return layout;
}

}  // namespace lomond
