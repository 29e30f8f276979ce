// Decides which slices a gateway's engine copy holds, as a state machine without I/O. Sessions that are near each other
// share a window, and each window has its own books.
#pragma once

#include <map>
#include <optional>

#include "book/slice.h"

namespace lomond {

struct VenuePosition {
  SliceIndex slice_index = 0;
  std::uint32_t request_count = 0;  // In the session's previous slice.
};

// If its sessions move too far apart, it follows the busiest.
class CopyWindow {
 public:
  // Built ahead of the foremost session.
  static constexpr SliceIndex kLeadSliceCount = 2;

  // An absent position means that the session joins or leaves.
  void move_session(std::optional<VenuePosition> old_position, std::optional<VenuePosition> new_position);
  // Gives up the books of a window without sessions, and continues at first_slice.
  void restart_at(SliceIndex first_slice);
  // The number of slices that fit in memory.
  void set_max_size(SliceIndex max_size) { max_size_ = max_size; }

  // It decreases only in restart_at, which increases the generation.
  SliceIndex get_first_slice() const { return first_slice_; }
  SliceIndex get_end_slice() const { return end_slice_; }
  std::uint32_t get_generation() const { return generation_; }
  std::size_t get_session_count() const { return session_count_; }
  bool has_slice(SliceIndex index) const { return index >= first_slice_ && index < end_slice_; }
  // Whether a session in this slice should share the window, although it may have to reach it first.
  bool is_near(SliceIndex index) const;

 private:
  std::map<SliceIndex, std::uint64_t> weights_;  // Of the sessions in each slice that has any.
  std::size_t session_count_ = 0;
  SliceIndex max_size_ = 1;
  SliceIndex first_slice_ = 0;
  SliceIndex end_slice_ = 0;
  std::uint32_t generation_ = 0;
};

struct WindowMembership {
  std::size_t window_index = 0;
  VenuePosition position;
};

inline constexpr std::size_t kMaxCopyWindowCount = 8;
using CopyWindows = std::array<CopyWindow, kMaxCopyWindowCount>;

// Returns the session's new membership; none if it ends, or if all windows have distant sessions.
std::optional<WindowMembership> assign_window(CopyWindows& windows, std::optional<WindowMembership> membership,
                                              std::optional<VenuePosition> position);

}  // namespace lomond
