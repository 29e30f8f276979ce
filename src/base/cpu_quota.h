// The CPU bandwidth limit that a container or a systemd unit sets.
#pragma once

#include <filesystem>
#include <optional>

namespace lomond {

// Returns the lowest quota of this process's cgroup (version 1 or 2) and its ancestors, in cores, rounded up.
// `root` holds the directories proc and sys.
std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& root);

}  // namespace lomond
