// The strategies that a spec selects with `type`.
#pragma once

#include <memory>

#include "lomond/strategy.h"

namespace lomond {

// Throws InputError for an unknown type or an invalid parameter value.
std::unique_ptr<Strategy> create_bundled_strategy(std::string_view type, const Parameters& parameters);
std::vector<std::string> get_bundled_types();

}  // namespace lomond
