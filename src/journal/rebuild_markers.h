// What a group that was rebuilt from one replica knows about its losses. See docs/internals/journal.md.
//
// A marker is an extent without records whose fence is the number of a rebuild. Fences only rise, and replicas already
// flush, gossip and recover them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace lomond::journal {

// It has the group's last rebuild. No stream name contains its character.
inline constexpr std::string_view kRebuildMarker = "#";

// It has the last rebuild after which the extent's writer has found its commits on a quorum.
inline std::string get_confirmation_marker(std::string_view extent) {
  return std::string(kRebuildMarker).append(extent);
}

inline bool is_marker(std::string_view extent) { return extent.starts_with(kRebuildMarker); }

// The fences of the two markers of an extent, or 0.
struct RebuildNumbers {
  std::uint64_t last = 0;
  std::uint64_t confirmed = 0;

  bool is_unconfirmed() const { return confirmed < last; }
};

}  // namespace lomond::journal
