// What readers need to know of the runs of earlier releases. No other file of this module tests for one of their rules.
#pragma once

#include <memory>

#include "book/slice.h"
#include "format/rule_versions.h"
#include "runtime/strategy/heap_fill.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// Returns `slices` itself if `rules` has the current normalization.
std::unique_ptr<SliceSource> convert_slices(std::unique_ptr<SliceSource> slices, const RuleVersions& rules);
// Adds the parameters that a bundled strategy had by default in the runs with these rules.
StrategyConfig apply_defaults_of_rules(StrategyConfig strategy, const RuleVersions& rules);
PathVariations get_path_variations(const RuleVersions& rules);
// The export of an earlier release's run stays byte for byte what that release wrote.
bool has_fee_and_auction_columns(const RuleVersions& rules);

// Runs with session format 1 or 2 store a second simulation of `sim` and of `live` instead of their checks. Returns its
// path, or an empty string for any other `path`.
std::string get_second_simulation_path(std::string_view path);

}  // namespace lomond
