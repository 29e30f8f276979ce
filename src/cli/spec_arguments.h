// The arguments of the commands that take a run spec.
#pragma once

#include "cli/command.h"
#include "cluster/preflight.h"
#include "cluster/topology.h"

namespace lomond {

inline std::vector<CommandOption> add_spec_options(std::vector<CommandOption> options) {
  options.insert(
      options.begin(),
      {{"SPEC", OptionKind::kRequired, "FILE", "The run spec"},
       {"--output", OptionKind::kRequired, "DIR", "Receives the journal and the results"},
       {"--tape", OptionKind::kOptional, "FILE", "Replaces the spec's tape"},
       {"--seed", OptionKind::kOptional, "N", "Replaces the spec's seed"},
       {"--engines", OptionKind::kOptional, "N", "Replaces the spec's engine count"},
       {"--strategy", OptionKind::kRepeated, "NAME", "Run only this strategy; may be repeated"},
       {"--allow-different-build", OptionKind::kFlag, "", "Resume a run that another build of lomond started"}});
  return options;
}

inline RunSpec load_checked_spec(const Arguments& arguments, bool is_strategy_required = true) {
  SpecOverrides overrides{.seed = arguments.get_integer("--seed"),
                          .engines = arguments.get_integer("--engines", 1, kPartitionCount),
                          .strategies = arguments.values.at("--strategy"),
                          .is_strategy_required = is_strategy_required};
  if (arguments.has_option("--tape")) overrides.tape = arguments.get_text("--tape");
  RunSpec spec = load_run_spec(arguments.get_text("SPEC"), overrides);
  check_run_inputs(spec);
  apply_default_shape(spec);
  return spec;
}

inline RunArchive create_or_resume_run(const Arguments& arguments, RunKind kind, const RunSpec& spec,
                                       const Path& cluster_file = {}) {
  return RunArchive::create_or_resume(arguments.get_text("--output"), kind, spec, cluster_file,
                                      arguments.has_option("--allow-different-build"));
}

}  // namespace lomond
