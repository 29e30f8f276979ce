// Notices a failed allocation where it occurs, because a strategy can turn it into a crash or any exception.
#pragma once

#include <atomic>
#include <cstddef>

namespace lomond {

// From now on, a failed allocation of memory or of a thread sets *flag, on any thread. `flag` may be null.
void set_allocation_failure_flag(std::atomic<int>* flag);

[[gnu::cold]] void record_allocation_failure();

// Returns `block`, which is the result of allocating `size` bytes.
inline void* check_allocation(void* block, std::size_t size) {
  if (block == nullptr && size > 0) record_allocation_failure();
  return block;
}

}  // namespace lomond
