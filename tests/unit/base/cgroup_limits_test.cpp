#include "base/cgroup_limits.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "io/temporary_directory.h"

namespace lomond {
namespace {

std::optional<std::size_t> read_limit_of(const std::string& membership,
                                         const std::map<std::string, std::string>& group_files,
                                         decltype(&read_cpu_quota) read_limit = read_cpu_quota) {
  const TemporaryDirectory root;
  const auto write_file = [&](const Path& path, const std::string& content) {
    std::filesystem::create_directories((root.get_path() / path).parent_path());
    std::ofstream(root.get_path() / path) << content << '\n';
  };
  write_file("proc/self/cgroup", membership);
  write_file("proc/meminfo", "MemTotal: 16 kB\nMemAvailable: 8 kB");
  for (const auto& [path, content] : group_files) write_file("sys/fs/cgroup/" + path, content);
  return read_limit(root.get_path());
}

TEST(CpuQuota, TakesTheLowestAncestorAndRoundsUp) {
  EXPECT_EQ(read_limit_of("0::/a/b/c", {{"a/cpu.max", "250000 100000"},
                                        {"a/b/cpu.max", "400000 50000"},
                                        {"a/b/c/cpu.max", "max 100000"},
                                        {"other/cpu.max", "1000 100000"}}),
            3U);
  EXPECT_EQ(read_limit_of("0::/", {{"cpu.max", "50000 100000"}}), 1U);
}

TEST(CpuQuota, ReadsVersion1InAContainerWithoutACgroupNamespace) {
  EXPECT_EQ(read_limit_of("3:cpuset:/\n2:cpu,cpuacct:/docker/1\n0::/",
                          {{"cpu,cpuacct/cpu.cfs_quota_us", "400000"}, {"cpu,cpuacct/cpu.cfs_period_us", "100000"}}),
            4U);
}

TEST(CpuQuota, IsAbsentWithoutALimit) {
  EXPECT_EQ(read_limit_of("", {}), std::nullopt);
  EXPECT_EQ(read_limit_of("0::/", {{"cpu.max", "max 100000"}}), std::nullopt);
  EXPECT_EQ(read_limit_of("1:cpu:/", {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}}),
            std::nullopt);
}

TEST(AvailableMemory, IsTheLeastOfTheMachineAndItsCgroupsAndIncludesFilePages) {
  const auto read_available = [](const Path& root) { return std::optional(read_available_memory(root)); };
  EXPECT_EQ(read_limit_of("0::/", {{"memory.max", "max"}}, read_available), 8192U);
  EXPECT_EQ(read_limit_of("0::/a",
                          {{"a/memory.max", "4000"},
                           {"a/memory.current", "3900"},
                           {"a/memory.stat", "shmem 900\ninactive_file 20\nactive_file 3"}},
                          read_available),
            123U);
  EXPECT_EQ(read_limit_of("1:memory:/",
                          {{"memory/memory.limit_in_bytes", "4000"},
                           {"memory/memory.usage_in_bytes", "3900"},
                           {"memory/memory.stat", "active_file 1\ntotal_active_file 5"}},
                          read_available),
            105U);
}

TEST(MemoryLimit, IsTheLowestOfAllAncestorsInEitherVersion) {
  EXPECT_EQ(read_limit_of("0::/a/b", {{"a/memory.max", "4096"}, {"a/b/memory.max", "max"}, {"a/b/memory.high", "8192"}},
                          read_memory_limit),
            4096U);
  EXPECT_EQ(read_limit_of("0::/", {{"memory.max", "4096"}, {"memory.high", "2048"}}, read_memory_limit), 2048U);
  EXPECT_EQ(read_limit_of("4:memory:/a\n0::/", {{"memory/a/memory.limit_in_bytes", "1024"}}, read_memory_limit), 1024U);
  EXPECT_EQ(read_limit_of("0::/", {{"memory.max", "max"}}, read_memory_limit), std::nullopt);
}

TEST(ProcessLimit, IsTheLowestOfAllAncestors) {
  EXPECT_EQ(read_limit_of("0::/a/b", {{"a/pids.max", "4915"}, {"a/b/pids.max", "max"}}, read_process_limit), 4915U);
  EXPECT_EQ(read_limit_of("0::/", {{"pids.max", "max"}}, read_process_limit), std::nullopt);
}

}  // namespace
}  // namespace lomond
