// Decides which group of replicas stores each stream.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace lomond {

// Applies to the streams whose names end in "/<owner>", such as all sessions, checks and checkpoints of one strategy.
// An owner such as "live/quoter" also applies to the stream of that name, and the longest owner decides.
struct GroupAssignment {
  std::string owner;
  std::uint32_t group_index = 0;
};

// Fixed when a journal is created.
struct StreamGroups {
  std::size_t group_count = 1;
  std::vector<GroupAssignment> assignments;  // Sorted by owner. The hash of its name places any other stream.
  std::size_t home_group_count = 0;          // The last groups, which have only assigned streams.

  // `stream` may name any extent.
  std::size_t find_group(std::string_view stream) const;
};

}  // namespace lomond
