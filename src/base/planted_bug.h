// Deliberate defects, with which tests show that the checkers catch them.
//
// To plant one, write `if (is_bug_planted("name"))` at the defect, in a .cpp file of a library. The build compiles such
// files a second time, with LOMOND_PLANTED_BUGS, for the test programs. A call in a header would have no effect, and a
// result that is stored in a member would leave the defect's code in the product.
#pragma once

#include <string_view>

namespace lomond {

#ifdef LOMOND_PLANTED_BUGS
// Returns whether the environment variable LOMOND_PLANTED_BUG equals `name`. See tests/support/planted_bug.cpp.
bool is_bug_planted(std::string_view name);
#else
consteval bool is_bug_planted(const char* /*name*/) { return false; }
#endif

}  // namespace lomond
