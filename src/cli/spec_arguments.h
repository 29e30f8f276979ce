// The arguments of the commands that take a run spec.
#pragma once

#include "cli/command.h"
#include "cluster/preflight.h"
#include "cluster/topology.h"

namespace lomond {

inline std::vector<CommandOption> add_spec_options(std::vector<CommandOption> options) {
  options.insert(options.begin(),
                 {{"SPEC", OptionKind::kRequired, "FILE", "The run spec"},
                  {"--output", OptionKind::kRequired, "DIR", "Receives the journal and the results"},
                  {"--tape", OptionKind::kOptional, "FILE", "Replaces the spec's tape"},
                  {"--seed", OptionKind::kOptional, "N", "Replaces the spec's seed"},
                  {"--engines", OptionKind::kOptional, "N", "Replaces the spec's engine count"},
                  {"--strategy", OptionKind::kRepeated, "NAME", "Run only this strategy; may be repeated"}});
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

}  // namespace lomond
