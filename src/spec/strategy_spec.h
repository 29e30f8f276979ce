// The [[strategy]] entries of a run spec.
#pragma once

#include "spec/environment_spec.h"
#include "spec/run_spec.h"
#include "strategy_package/build_collector.h"

namespace lomond {

// A strategy before the expansion of its lists.
struct StrategyTemplate {
  StrategySpec strategy;
  std::vector<EnvironmentList> environment_lists;
};

// Applies the `environment`, `venue` and `limits` tables of `parent`, which is the root table or a strategy entry.
void apply_inherited_tables(const TomlValue& parent, StrategyTemplate& base);

// Parses the entries, each starting from `defaults`, and expands their lists.
std::vector<StrategySpec> parse_strategies(const TomlValue& entries, const StrategyTemplate& defaults);

// Requires a library or a Python strategy, with its loaded_paths.
BuildSources get_build_sources(const StrategySpec& strategy);

// Returns the content to archive as the strategy's build. Throws InputError if it no longer has the hash in its name.
std::string read_strategy_build(const StrategySpec& strategy);

// Parses [firm.limits].
FirmLimits parse_firm_limits(const TomlValue& table, std::span<const StrategySpec> strategies);

}  // namespace lomond
