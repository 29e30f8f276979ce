// The cluster file of one run of a sweep. Every machine of that file exchanges heartbeats with the run, so twenty runs
// that each named the whole cluster would overload small machines. See journal/decisions/sweeps.md.
#pragma once

#include <set>

#include "cluster/placement/cluster_file.h"

namespace lomond {

// Writes a copy of cluster_file to part_file. Of the machines that can run strategies, it has `names`, and those that
// part_file has already. A new file gets as many of `candidates` instead, as replacements and targets for moves.
void write_part_file(const Path& part_file, const Path& cluster_file, std::set<std::string> names,
                     std::vector<std::string> candidates);

}  // namespace lomond
