#include "base/planted_bug.h"

namespace lomond {

[[gnu::weak]] bool is_bug_planted(std::string_view /*name*/) { return false; }

}  // namespace lomond
