// The arguments of the commands that take a run spec.
#pragma once

#include "base/diagnostic.h"
#include "cli/command.h"
#include "cli/finished_run.h"
#include "cluster/launcher/attachment.h"
#include "cluster/launcher/cluster_file_change.h"
#include "cluster/launcher/preflight/preflight.h"
#include "cluster/launcher/preflight/remote_tape.h"
#include "io/directory_guard.h"
#include "spec/run_lock.h"
#include "spec/tape_check.h"

namespace lomond {

inline std::vector<CommandOption> add_spec_options(std::vector<CommandOption> options) {
  options.insert(
      options.begin(),
      {{"SPEC", OptionKind::kRequired, "FILE", "The run spec"},
       {"--output", OptionKind::kRequired, "DIR", "Receives the journal and the results"},
       {"--tape", OptionKind::kOptional, "FILE", "Replaces the spec's tape"},
       {"--seed", OptionKind::kOptional, "N", "Replaces the spec's seed"},
       {"--engines", OptionKind::kOptional, "N", "Replaces the spec's engine count"},
       {"--strategy", OptionKind::kRepeated, "NAME", "Run only this strategy, expansion or glob; may be repeated"},
       {"--allow-different-build", OptionKind::kFlag, "", "Resume a run that another build of lomond started"}});
  return options;
}

inline std::vector<CommandOption> get_cluster_options() {
  return {{"--cluster", OptionKind::kOptional, "FILE", "Use these machines instead of a local cluster"},
          {"--machines", OptionKind::kOptional, "N", "Run the strategies on the cluster's N least loaded machines"},
          {"--start-on", OptionKind::kRepeated, "NAME", "Start the strategies on this machine; may be repeated"},
          {"--abandon-disk", OptionKind::kRepeated, "NAME",
           "Resume without the journal files of this machine, or of this replica of a local run"}};
}

// Returns the value of --cluster, or an empty path. The run stores it, so it is resolved up to its last "..", whose
// directory may be temporary. Later symbolic links stay.
inline Path get_cluster_file(const Arguments& arguments) {
  if (!arguments.has_option("--cluster")) return {};
  Path path;
  for (const Path& component : Path(arguments.get_text("--cluster"))) {
    path /= component;
    if (component == "..") path = std::filesystem::weakly_canonical(path);
  }
  return path;
}

// prepare_run_layout checks the spec against a tape that is on another machine.
inline RunSpec load_checked_spec(const Arguments& arguments, RunKind kind) {
  const Path cluster_file = kind == RunKind::kParity ? get_cluster_file(arguments) : Path();
  SpecOverrides overrides{.seed = arguments.get_integer("--seed"),
                          .engines = arguments.get_integer("--engines", 1, kPartitionCount),
                          .strategies = arguments.values.at("--strategy"),
                          .is_strategy_required = kind != RunKind::kServe,
                          .is_local_tape_required = cluster_file.empty()};
  if (arguments.has_option("--tape")) overrides.tape = arguments.get_text("--tape");
  RunSpec spec = load_run_spec(arguments.get_text("SPEC"), overrides);
  check_strategies(spec, arguments.get_text("--output"), !cluster_file.empty());
  if (!is_tape_remote(spec, cluster_file)) check_against_tape(spec);
  return spec;
}

// Completes spec.cluster. A finished run starts no nodes, so its machines need not exist any more.
inline ClusterLayout prepare_run_layout(const Arguments& arguments, RunKind kind, RunSpec& spec) {
  if (kind == RunKind::kParity && arguments.has_option("--previous")) {
    read_previous_step_counts(arguments.get_text("--previous"), spec.strategies);
  }
  const Path directory = arguments.get_text("--output");
  if (is_run_finished(directory)) {
    apply_default_shape(spec);
    return {};
  }
  const Path cluster_file = get_cluster_file(arguments);
  const MachineChoice choice{arguments.get_integer("--machines", 1).value_or(SIZE_MAX),
                             arguments.values.at("--start-on")};
  for (const char* name : {"--machines", "--start-on"}) {
    if (cluster_file.empty() && arguments.has_option(name)) throw InputError("{} needs --cluster", name);
  }
  if (arguments.has_option("--machines") && arguments.has_option("--start-on"))
    throw InputError("--machines and --start-on exclude each other");
  return find_or_prepare_layout(spec, kind, cluster_file, directory, choice,
                                !arguments.values.at("--abandon-disk").empty());
}

inline RunArchive create_or_resume_run(const Arguments& arguments, RunKind kind, const RunSpec& spec,
                                       const Path& cluster_file = {}, std::shared_ptr<const TapeFile> tape = nullptr) {
  if (!tape && is_tape_remote(spec, cluster_file))
    tape = std::make_shared<RemoteTape>(spec, load_cluster_file(cluster_file));
  if (!tape) tape = std::make_shared<TapeFile>(spec.tape_path);
  RunArchive archive = RunArchive::create_or_resume(arguments.get_text("--output"), kind, spec, tape, cluster_file,
                                                    arguments.has_option("--allow-different-build"), is_run_finished);
  guard_directory(archive.get_directory() / kRunLockFile);
  if (!cluster_file.empty() && is_run_finished(archive.get_directory()))
    update_cluster_file_path(archive, cluster_file);
  return archive;
}

inline void print_report_path(const Arguments& arguments) {
  fmt::print("Report: {}\n", (Path(arguments.get_text("--output")) / "report.html").string());
}

}  // namespace lomond
