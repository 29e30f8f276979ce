// Fits a run on one machine to the limit on open files, which applies to each process.
#pragma once

#include "spec/run_spec.h"

namespace lomond {

// Raises shape.hosts, if can_add_hosts, until each host has enough descriptors for its sessions and for the relays.
// Throws InputError if the hosts cannot even start within max_descriptor_count.
void fit_hosts_to_descriptor_limit(RunSpec& spec, bool can_add_hosts, std::size_t max_descriptor_count);

}  // namespace lomond
