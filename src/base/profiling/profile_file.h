// The file in a run's output directory that `lomond profile` and the report show.
#pragma once

#include <string_view>

namespace lomond {

inline constexpr std::string_view kProfileFile = "profile.json";

}  // namespace lomond
