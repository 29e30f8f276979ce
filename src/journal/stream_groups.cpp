#include "journal/stream_groups.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"

namespace lomond {

std::size_t StreamGroups::find_group(std::string_view stream) const {
  if (group_count <= 1) return 0;
  const std::size_t separator_index = stream.rfind('/');
  const std::string_view owner = stream.substr(separator_index + 1);
  const auto assignment = std::ranges::lower_bound(assignments, owner, {}, &GroupAssignment::owner);
  if (separator_index == std::string_view::npos || assignment == assignments.end() || assignment->owner != owner) {
    return hash_bytes(to_bytes(stream)) % group_count;
  }
  LOMOND_CHECK(assignment->group_index < group_count, "stream {}: group_index={} is not below group_count={}", stream,
               assignment->group_index, group_count);
  return assignment->group_index;
}

}  // namespace lomond
