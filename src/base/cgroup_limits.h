// The limits that a container or a systemd unit sets.
#pragma once

#include <filesystem>
#include <optional>

namespace lomond {

// All return the lowest limit of this process's cgroup (version 1 or 2) and its ancestors. `root` holds the
// directories proc and sys. The quota is in cores, rounded up, and the memory limit in bytes.
std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& root);
std::optional<std::size_t> read_memory_limit(const std::filesystem::path& root);
std::optional<std::size_t> read_process_limit(const std::filesystem::path& root);

// Returns the physical memory in bytes, or the limit of this process's cgroup if that is lower.
std::size_t read_memory_size();
// Returns the bytes that this process's cgroup can still allocate, including those of reclaimable file pages.
std::size_t read_available_memory(const std::filesystem::path& root);

}  // namespace lomond
