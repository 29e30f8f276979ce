// Brings memory into the cache by loads, because a burst of prefetch instructions has little effect. See
// journal/decisions/book-building.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace lomond {

inline constexpr std::size_t kMaxPreloadSize = 128 << 10;

[[gnu::always_inline]] inline void load_cache_line(const void* address) {
  [[maybe_unused]] const std::byte byte = *static_cast<const volatile std::byte*>(address);
}

// Does nothing unless message_count messages would touch much of `memory`.
inline void preload_memory(std::span<const std::byte> memory, std::size_t message_count) {
  constexpr std::size_t kCacheLineSize = 64;
  if (memory.size() > std::min(2 * kCacheLineSize * message_count, kMaxPreloadSize)) return;
  for (std::size_t offset = 0; offset < memory.size(); offset += kCacheLineSize) load_cache_line(&memory[offset]);
}

}  // namespace lomond
