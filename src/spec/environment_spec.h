// The `environment` tables of a run spec.
#pragma once

#include "runtime/session_config.h"
#include "spec/toml_value.h"

namespace lomond {

// Applies the keys of `table` to both paths, and then its `sim` and `live` subtables to one path each.
void apply_environment(const TomlValue& table, EnvironmentConfig& sim, EnvironmentConfig& live);

}  // namespace lomond
