// Spelling suggestions for error messages.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace lomond {

// Returns "; did you mean 'x'?" for the candidate that is most similar to `name`, or "" if none is similar.
std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates);
// Like suggest_name, but returns "; expected one of: x, y" if none is similar.
std::string suggest_or_list_names(std::string_view name, const std::vector<std::string>& candidates);

}  // namespace lomond
