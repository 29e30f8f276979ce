// Settings of the C library's allocator.
#pragma once

#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>

namespace lomond {

// For a process that handles slices, which allocate and free megabytes. Keeping that memory avoids a page fault for
// every 4 KiB of it.
inline void retain_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

// Each thread's arena reserves 64 MiB of address space. Under `ulimit -v`, this leaves them a quarter of it.
inline void limit_allocator_arenas() {
  constexpr rlim_t kArenaSize = 64 << 20;
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  mallopt(M_ARENA_MAX, static_cast<int>(std::clamp<rlim_t>(limit.rlim_cur / 4 / kArenaSize, 1, 1024)));
}

}  // namespace lomond
