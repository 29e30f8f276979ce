// The values of --strategy.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace lomond {

// Maps each strategy's name to its name before the expansion of lists.
using BaseNames = std::map<std::string, std::string>;

// Returns the strategy that is named `pattern` or, without one, those that have it as their base name or match it as a
// glob, in name order. Throws InputError if there are none.
std::vector<std::string> select_strategy_names(const BaseNames& base_names, const std::string& pattern);

}  // namespace lomond
