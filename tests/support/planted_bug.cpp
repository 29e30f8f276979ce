#include "base/planted_bug.h"

#include <cstdlib>

namespace lomond {

bool is_bug_planted(std::string_view name) {
  const char* planted_name = std::getenv("LOMOND_PLANTED_BUG");
  return planted_name != nullptr && name == planted_name;
}

}  // namespace lomond
