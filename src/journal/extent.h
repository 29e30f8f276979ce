// A stream is a chain of *extents*. Replicas store each extent as a stream of its own, whose indices and digest start
// at 0. The first has the stream's name. Each further one is named by the *link* that seals its predecessor.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace lomond::journal {

// What ends a log. A greater value than these two is a link.
using Seal = std::uint64_t;
inline constexpr Seal kNoSeal = 0;
inline constexpr Seal kFinalSeal = 1;

constexpr bool is_link(Seal seal) { return seal > kFinalSeal; }

// Returns a link to a new extent in that group. With random_bits, no two attempts to move a stream share an extent.
Seal make_link(std::size_t group_index, std::uint64_t random_bits);
// `extent` is the name of any extent of the same stream.
std::string get_linked_extent(std::string_view extent, Seal link);
// Returns nullopt for the first extent of a stream, and for an invalid name.
std::optional<std::size_t> find_linked_group(std::string_view extent);

// A position in a stream's chain.
struct ExtentCursor {
  std::string extent;
  std::uint64_t first_index = 0;  // The number of records in the earlier extents.

  void follow_link(Seal link, std::uint64_t record_count) {
    extent = get_linked_extent(extent, link);
    first_index += record_count;
  }
  // Returns the index in the extent of the first record from stream_index on.
  std::uint64_t get_extent_index(std::uint64_t stream_index) const {
    return stream_index > first_index ? stream_index - first_index : 0;
  }
};

}  // namespace lomond::journal
