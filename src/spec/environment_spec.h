// The `environment` tables of a run spec.
#pragma once

#include <functional>

#include "runtime/stream/session_config.h"
#include "spec/toml_value.h"

namespace lomond {

// An environment key with a list of values, of which each expanded strategy gets one.
struct EnvironmentList {
  struct Alternative {
    std::string name_suffix;  // Such as "-live_order_delay_50us".
    std::function<void(EnvironmentConfig&)> apply_value;
  };

  const TomlValue* values = nullptr;
  // A path for which a later table sets the key is excluded.
  bool applies_to_sim = false;
  bool applies_to_live = false;
  std::vector<Alternative> alternatives;
};

// Applies the keys of `table` to both paths, and then its `sim` and `live` subtables to one path each. A key with a
// list is added to `lists` instead, and a list that no longer applies to any path is removed.
void apply_environment(const TomlValue& table, EnvironmentConfig& sim, EnvironmentConfig& live,
                       std::vector<EnvironmentList>& lists);

}  // namespace lomond
