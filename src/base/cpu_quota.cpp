#include "base/cpu_quota.h"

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

}  // namespace

std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& root) {
  std::optional<std::size_t> lowest_quota;
  std::ifstream file(root / "proc/self/cgroup");
  std::string hierarchy_id;
  std::string controllers;  // Empty in version 2.
  std::string group;
  while (std::getline(file, hierarchy_id, ':') && std::getline(file, controllers, ':') && std::getline(file, group)) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    // The first component is the mount point, where a container without a cgroup namespace has its own group.
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(group)) {
      directory /= component.relative_path();
      const std::optional<std::size_t> quota = read_group_quota(directory);
      if (quota && (!lowest_quota || *quota < *lowest_quota)) lowest_quota = quota;
    }
  }
  return lowest_quota;
}

}  // namespace lomond
