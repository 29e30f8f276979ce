// The arguments of the commands that take a run spec.
#pragma once

#include "cli/command.h"
#include "cluster/control/cluster_layout.h"
#include "cluster/control/preflight.h"
#include "cluster/control/run_status.h"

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

inline RunSpec load_checked_spec(const Arguments& arguments, bool is_strategy_required = true) {
  SpecOverrides overrides{.seed = arguments.get_integer("--seed"),
                          .engines = arguments.get_integer("--engines", 1, kPartitionCount),
                          .strategies = arguments.values.at("--strategy"),
                          .is_strategy_required = is_strategy_required};
  if (arguments.has_option("--tape")) overrides.tape = arguments.get_text("--tape");
  RunSpec spec = load_run_spec(arguments.get_text("SPEC"), overrides);
  check_run_inputs(spec);
  return spec;
}

// Returns the value of --cluster, or an empty path.
inline Path get_cluster_file(const Arguments& arguments) {
  return arguments.has_option("--cluster") ? arguments.get_text("--cluster") : "";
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
  return RunArchive::create_or_resume(arguments.get_text("--output"), kind, spec, cluster_file,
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
