#include "roles/engine/copy_windows.h"

#include <algorithm>

namespace lomond {
namespace {

// A window with this many sessions has most of the books that another session needs, so it is worth joining and
// waiting for. All sessions of a restarted host thus share one window again.
constexpr std::size_t kLargeSessionCount = 8;
// A smaller window builds at most this many more slices for a session that joins it.
constexpr SliceIndex kMaxJoinDistance = 8;

// The square favors one busy session over several light ones, because it takes longest.
std::uint64_t get_session_weight(VenuePosition position) {
  const std::uint64_t request_count = std::min<std::uint32_t>(position.request_count, 1 << 20);
  return 1 + request_count * request_count;
}

bool should_stay(const CopyWindows& windows, const CopyWindow& window, SliceIndex index) {
  const auto is_better = [&](const CopyWindow& other) {
    return other.has_slice(index) && other.get_session_count() >= window.get_session_count() + kLargeSessionCount;
  };
  const bool is_awaited = index < window.get_first_slice() && window.is_near(index);
  return (window.has_slice(index) || is_awaited) && std::ranges::none_of(windows, is_better);
}

}  // namespace

void CopyWindow::move_session(std::optional<VenuePosition> old_position, std::optional<VenuePosition> new_position) {
  if (new_position) {
    ++session_count_;
    weights_[new_position->slice_index] += get_session_weight(*new_position);
  }
  if (old_position) {
    --session_count_;
    if ((weights_.at(old_position->slice_index) -= get_session_weight(*old_position)) == 0)
      weights_.erase(old_position->slice_index);
  }
  // Takes the earliest of the ranges with the greatest weight.
  const SliceIndex previous_first_slice = first_slice_;
  std::uint64_t best_weight = 0;
  std::uint64_t weight = 0;
  for (auto first = weights_.lower_bound(first_slice_ - std::min(first_slice_, max_size_)), end = first;
       first != weights_.end(); weight -= first++->second) {
    for (; end != weights_.end() && end->first < first->first + max_size_; ++end) weight += end->second;
    if (weight <= best_weight) continue;
    best_weight = weight;
    first_slice_ = std::max(previous_first_slice, first->first);
    end_slice_ = std::clamp(std::prev(end)->first + 1 + kLeadSliceCount, first_slice_, first_slice_ + max_size_ + 1);
  }
}

void CopyWindow::restart_at(SliceIndex first_slice) {
  first_slice_ = end_slice_ = first_slice;
  ++generation_;
}

bool CopyWindow::is_near(SliceIndex index) const {
  if (session_count_ == 0) return has_slice(index);
  if (index >= first_slice_ + max_size_) return false;
  if (session_count_ >= kLargeSessionCount) return index + max_size_ > first_slice_;
  return index >= first_slice_ && index < end_slice_ + kMaxJoinDistance;
}

std::optional<WindowMembership> assign_window(CopyWindows& windows, std::optional<WindowMembership> membership,
                                              std::optional<VenuePosition> position) {
  if (membership) {
    CopyWindow& window = windows.at(membership->window_index);
    window.move_session(membership->position, position);
    if (position && should_stay(windows, window, position->slice_index)) return {{membership->window_index, *position}};
    if (position) window.move_session(position, std::nullopt);
  }
  if (!position) return std::nullopt;
  auto window = std::ranges::max_element(windows, {}, [&](const CopyWindow& other) {
    return other.is_near(position->slice_index) ? other.get_session_count() + 1 : 0;
  });
  if (!window->is_near(position->slice_index)) {
    window = std::ranges::find(windows, 0U, &CopyWindow::get_session_count);
    if (window == windows.end()) return std::nullopt;
    window->restart_at(position->slice_index);
  }
  window->move_session(std::nullopt, position);
  return {{static_cast<std::size_t>(window - windows.begin()), *position}};
}

}  // namespace lomond
