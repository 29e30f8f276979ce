#include "spec/strategy_selection.h"

#include <fnmatch.h>

#include "base/error.h"
#include "base/text/suggestion.h"

namespace lomond {

std::vector<std::string> select_strategy_names(const BaseNames& base_names, const std::string& pattern) {
  constexpr std::size_t kMaxListedCount = 20;
  if (base_names.contains(pattern)) return {pattern};
  std::vector<std::string> names;
  std::vector<std::string> matches;
  for (const auto& [name, base_name] : base_names) {
    names.push_back(name);
    if (base_name == pattern || fnmatch(pattern.c_str(), name.c_str(), 0) == 0) matches.push_back(name);
  }
  if (!matches.empty()) return matches;
  throw InputError("there is no strategy '{}'{}", pattern,
                   (names.size() > kMaxListedCount ? suggest_name : suggest_or_list_names)(pattern, names));
}

}  // namespace lomond
