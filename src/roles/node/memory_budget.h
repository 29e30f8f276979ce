// Divides a machine's memory among the caches of the feed. Each always holds what its readers need at once, and holds
// more only within its share, so a small machine slows down instead of running out of memory.
#pragma once

#include <sys/resource.h>

#include <algorithm>

#include "base/cgroup_limits.h"
#include "base/error.h"
#include "cluster/supervisor/node_table.h"

namespace lomond {

// A machine has three hosts, a gateway and a publisher. Their shares leave half for books, strategies and
// replicas.
struct MemoryBudget {
  std::size_t host_slices = 0;
  std::size_t engine_copy = 0;
  std::size_t reloaded_slices = 0;
  std::size_t publisher_cache = 0;
  std::size_t idle_publisher_cache = 0;  // It leads more slices, and has the shares of the `live` and `sim` hosts.
};

// A host's ring is a file, of which its budget may take a quarter; the rest is for long delays. The other caches serve
// the same sessions, so they shrink with it.
inline MemoryBudget divide_memory(std::size_t memory_size, std::size_t max_file_size) {
  constexpr std::size_t kGibibyte = 1 << 30;
  const std::size_t share = std::min({memory_size / 10, max_file_size / 4, 2 * kGibibyte});
  return {.host_slices = share,
          .engine_copy = share / 4 * 3,
          .reloaded_slices = share / 4,
          .publisher_cache = std::min(share / 8 * 5, kGibibyte / 2),
          .idle_publisher_cache = std::min(share / 8 * 21, 2 * kGibibyte)};
}

// It changes as the machine gains or loses hosts of any run, and when its memory is low.
inline MemoryBudget get_memory_budget(const ClusterDirectory& directory) {
  static const auto memory_size = static_cast<double>(read_memory_size());
  static const std::size_t max_file_size = [] {
    rlimit limit{};
    check_system_call(getrlimit(RLIMIT_FSIZE, &limit), "getrlimit");
    return limit.rlim_cur;
  }();
  return divide_memory(static_cast<std::size_t>(directory.get_memory_share() * memory_size), max_file_size);
}

}  // namespace lomond
