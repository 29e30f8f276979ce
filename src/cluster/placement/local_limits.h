// Fits a run on one machine to the limits on open files and processes.
#pragma once

#include "spec/run_spec.h"

namespace lomond {

struct LocalLimits {
  std::size_t descriptor_count = 0;  // Of each process.
  std::size_t process_count = 0;     // Of all together, with their threads.
};

LocalLimits read_local_limits();

// Sets the largest shape.batch_size, and then the fewest shape.hosts, with which each batch fits `limits`. It raises
// neither of those above a value that the spec gives. Throws InputError if no batch fits.
void fit_run_to_limits(RunSpec& spec, const LocalLimits& limits);

}  // namespace lomond
