// Ends the descendants of selected children when this process ends, however it ends.
//
// A process group would lose a descendant that calls setsid, a subreaper can be killed, and namespaces and cgroups need
// permissions. Such children therefore get a random *mark*, which every descendant inherits: a soft limit that is too
// high to matter. A reaper process waits for this process to end, and then kills all that have the mark.
#pragma once

#include <sys/resource.h>

namespace lomond {

inline constexpr const char* kReaperCommand = "internal-reaper";

struct DescendantMark {
  decltype(RLIMIT_LOCKS) resource = RLIMIT_LOCKS;
  rlimit limit{};
};

// Returns the limit that marks a child. The first call starts the reaper. Any thread may call it. Throws InputError if
// every suitable resource has a finite hard limit.
DescendantMark get_descendant_mark();

void run_reaper_process();

}  // namespace lomond
