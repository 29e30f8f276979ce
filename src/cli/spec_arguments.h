// The arguments of the commands that take a run spec.
#pragma once

#include "cli/command.h"
#include "cluster/control/cluster_layout.h"
#include "cluster/control/preflight.h"
#include "cluster/control/remote_tape.h"
#include "cluster/control/run_status.h"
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
          {"--abandon-disk", OptionKind::kRepeated, "NAME",
           "Resume without the journal files of this machine, or of this replica of a local run"}};
}

// Returns the value of --cluster, or an empty path.
inline Path get_cluster_file(const Arguments& arguments) {
  return arguments.has_option("--cluster") ? arguments.get_text("--cluster") : "";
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
  check_strategies(spec);
  if (!is_tape_remote(spec, cluster_file)) check_against_tape(spec);
  return spec;
}

// Completes spec.cluster. A finished run starts no nodes, so its machines need not exist any more.
inline ClusterLayout prepare_run_layout(const Arguments& arguments, RunKind kind, RunSpec& spec) {
  const Path directory = arguments.get_text("--output");
  const bool is_finished =
      std::filesystem::exists(directory / kRunRecordFile) && read_run_status(directory).state == "finished";
  if (!is_finished) return prepare_layout(spec, kind, get_cluster_file(arguments), directory);
  apply_default_shape(spec);
  return {};
}

inline RunArchive create_or_resume_run(const Arguments& arguments, RunKind kind, const RunSpec& spec,
                                       const Path& cluster_file = {}) {
  const std::shared_ptr<TapeFile> tape = is_tape_remote(spec, cluster_file)
                                             ? std::make_shared<RemoteTape>(spec, load_cluster_file(cluster_file))
                                             : std::make_shared<TapeFile>(spec.tape_path);
  return RunArchive::create_or_resume(arguments.get_text("--output"), kind, spec, tape, cluster_file,
                                      arguments.has_option("--allow-different-build"));
}

// Tells the user if the output directory held the run already. Returns its status if nothing remains to run.
inline std::optional<RunStatus> report_earlier_run(const RunArchive& archive) {
  if (!archive.is_resumed()) return std::nullopt;
  const std::string directory = archive.get_directory();
  RunStatus status = read_run_status(directory);
  if (status.state != "finished") {
    fmt::print(stderr, "Resuming the run in {}. Sessions that have ended do not run again.\n", directory);
    return std::nullopt;
  }
  fmt::print("Nothing ran: {} already holds the finished run of this spec. To run it again, choose another --output.\n",
             directory);
  return status;
}

}  // namespace lomond
