// Settings of the C library's allocator.
#pragma once

#include <malloc.h>

namespace lomond {

// For a process that handles slices, which allocate and free megabytes. Keeping that memory avoids a page fault for
// every 4 KiB of it.
inline void retain_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

}  // namespace lomond
