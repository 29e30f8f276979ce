#include "base/cgroup_limits.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

namespace lomond {
namespace {

// Without a limit, the quota is "max" in version 2 and -1 in version 1.
std::optional<std::size_t> read_group_quota(const std::filesystem::path& directory) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  std::ifstream(directory / "cpu.max") >> quota >> period;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
  std::ifstream(directory / "cpu.cfs_period_us") >> period;
  if (quota <= 0 || period <= 0) return std::nullopt;
  return (quota + period - 1) / period;
}

// Above memory.high, the kernel throttles the group. Without a limit, version 1 has a huge number.
std::optional<std::size_t> read_group_memory_limit(const std::filesystem::path& directory) {
  std::optional<std::size_t> lowest_limit;
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::size_t limit = 0; std::ifstream(directory / name) >> limit)
      lowest_limit = std::min(limit, lowest_limit.value_or(limit));
  }
  return lowest_limit;
}

// Sums the values that follow any of `keys` in a file of words.
std::size_t sum_values(const std::filesystem::path& path, std::initializer_list<std::string_view> keys) {
  std::ifstream file(path);
  std::size_t sum = 0;
  for (std::string word; file >> word;) {
    if (std::size_t value = 0; std::ranges::count(keys, word) > 0 && file >> value) sum += value;
  }
  return sum;
}

std::optional<std::size_t> read_group_available_memory(const std::filesystem::path& directory) {
  const std::optional<std::size_t> limit = read_group_memory_limit(directory);
  if (!limit) return std::nullopt;
  std::size_t usage = 0;
  const bool is_version_2 = static_cast<bool>(std::ifstream(directory / "memory.current") >> usage);
  if (!is_version_2) std::ifstream(directory / "memory.usage_in_bytes") >> usage;
  const std::size_t file_size =
      is_version_2 ? sum_values(directory / "memory.stat", {"active_file", "inactive_file"})
                   : sum_values(directory / "memory.stat", {"total_active_file", "total_inactive_file"});
  return *limit - std::min(*limit, usage - std::min(usage, file_size));
}

std::optional<std::size_t> read_group_process_limit(const std::filesystem::path& directory) {
  std::size_t limit = 0;
  return std::ifstream(directory / "pids.max") >> limit ? std::optional(limit) : std::nullopt;
}

std::optional<std::size_t> read_lowest_limit(const std::filesystem::path& root, const std::string& controller,
                                             decltype(read_group_quota) read_group_limit) {
  std::optional<std::size_t> lowest_limit;
  std::ifstream file(root / "proc/self/cgroup");
  std::string hierarchy_id;
  std::string controllers;  // Empty in version 2.
  std::string group;
  while (std::getline(file, hierarchy_id, ':') && std::getline(file, controllers, ':') && std::getline(file, group)) {
    if (!controllers.empty() && ("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
    // The first component is the mount point, where a container without a cgroup namespace has its own group.
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(group)) {
      directory /= component.relative_path();
      const std::optional<std::size_t> limit = read_group_limit(directory);
      if (limit && (!lowest_limit || *limit < *lowest_limit)) lowest_limit = limit;
    }
  }
  return lowest_limit;
}

}  // namespace

std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& root) {
  return read_lowest_limit(root, "cpu", read_group_quota);
}

std::optional<std::size_t> read_memory_limit(const std::filesystem::path& root) {
  return read_lowest_limit(root, "memory", read_group_memory_limit);
}

std::optional<std::size_t> read_process_limit(const std::filesystem::path& root) {
  return read_lowest_limit(root, "pids", read_group_process_limit);
}

std::size_t read_memory_size() {
  const std::size_t physical_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(physical_size, read_memory_limit("/").value_or(SIZE_MAX));
}

std::size_t read_available_memory(const std::filesystem::path& root) {
  return std::min(sum_values(root / "proc/meminfo", {"MemAvailable:"}) << 10,
                  read_lowest_limit(root, "memory", read_group_available_memory).value_or(SIZE_MAX));
}

}  // namespace lomond
