// The cluster file of one run of a sweep. Every machine of that file exchanges heartbeats with the run, so twenty runs
// that each named the whole cluster would overload small machines. See journal/decisions/sweeps.md.
#pragma once

#include <set>

#include "cluster/placement/cluster_file.h"

namespace lomond {

// One valid version of the sweep's cluster file.
struct WholeCluster {
  ClusterFile cluster;
  Path secret_file;
};

// Throws InputError as load_cluster_file does.
WholeCluster load_whole_cluster(const Path& cluster_file);

// Writes a copy of `whole` to part_file. Of the machines that can run strategies, it has `names`, and those that
// part_file has already. Machines of `candidates` are the replacements and targets for moves: a new file gets as many
// as it has `names`, and an existing one gets one for each of its machines that has left the cluster.
void write_part_file(const Path& part_file, const WholeCluster& whole, std::set<std::string> names,
                     std::vector<std::string> candidates);

}  // namespace lomond
