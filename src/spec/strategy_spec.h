// The [[strategy]] entries of a run spec.
#pragma once

#include "spec/run_spec.h"
#include "spec/toml_value.h"

namespace lomond {

// Applies the `environment`, `venue` and `limits` tables of `parent`, which is the root table or a strategy entry.
void apply_inherited_tables(const TomlValue& parent, StrategySpec& strategy);

// Parses the entries, each starting from `defaults`, and expands their lists of symbols, parameters and seeds.
std::vector<StrategySpec> parse_strategies(const TomlValue& entries, const StrategySpec& defaults);

// Returns the content to archive as the strategy's build. Throws InputError if it no longer has the hash in its name.
std::string read_strategy_build(const StrategySpec& strategy);

}  // namespace lomond
