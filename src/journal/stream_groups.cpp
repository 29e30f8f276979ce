#include "journal/stream_groups.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "journal/extent.h"

namespace lomond {

std::size_t StreamGroups::find_group(std::string_view stream) const {
  if (const std::optional<std::size_t> group_index = journal::find_linked_group(stream)) {
    if (*group_index >= group_count) throw Error("stream {} is in none of the {} groups", stream, group_count);
    return *group_index;
  }
  if (group_count <= 1) return 0;
  for (std::string_view owner = stream; stream.find('/') != std::string_view::npos;) {
    const auto assignment = std::ranges::lower_bound(assignments, owner, {}, &GroupAssignment::owner);
    if (assignment != assignments.end() && assignment->owner == owner) {
      LOMOND_CHECK(assignment->group_index < group_count, "stream {}: group_index={} is not below group_count={}",
                   stream, assignment->group_index, group_count);
      return assignment->group_index;
    }
    const std::size_t separator_index = owner.find('/');
    if (separator_index == std::string_view::npos) break;
    owner.remove_prefix(separator_index + 1);
  }
  return hash_bytes(to_bytes(stream)) % (group_count - home_group_count);
}

}  // namespace lomond
