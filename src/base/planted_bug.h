// Deliberate defects, with which tests show that the checkers catch them.
#pragma once

#include <string_view>

namespace lomond {

// Always false in the `lomond` program. Test programs and `lomond_with_bugs` link tests/support/planted_bug.cpp,
// which returns true if the environment variable LOMOND_PLANTED_BUG equals `name`.
bool is_bug_planted(std::string_view name);

}  // namespace lomond
