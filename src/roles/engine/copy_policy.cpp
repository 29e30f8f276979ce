#include "roles/engine/copy_policy.h"

#include <algorithm>

namespace lomond {
namespace {

// The CPU time to fetch, decode and index a message, and to write an image without any, with cold caches.
constexpr Duration kCopyCostPerMessage = 200;
constexpr Duration kCopyCostPerImage = 20 * kMicrosecond;
// Restoring starts half of the default checkpoint period back, on average.
constexpr SliceIndex kRestoreSliceCount = 16;
// The cost of an instrument that is not copied returns to the mean by this fraction per slice.
constexpr Duration kCostDecayDivisor = 32;

Duration estimate_slice_cost(std::uint32_t message_count) {
  return kCopyCostPerImage + message_count * kCopyCostPerMessage;
}

// The square favors one busy session over several light ones, because it takes longest.
std::uint64_t get_session_weight(VenuePosition position) {
  const std::uint64_t request_count = std::min<std::uint32_t>(position.request_count, 1 << 20);
  return 1 + request_count * request_count;
}

}  // namespace

void CopyPolicy::add_listings(std::span<const Listing> listings) {
  listing_count_ += listings.size();
  mean_slice_cost_ = estimate_slice_cost(slice_message_count_ / std::max<std::uint32_t>(listing_count_, 1));
  for (const Listing& listing : listings) {
    accounts_.resize(std::max<std::size_t>(accounts_.size(), listing.locate + 1));
    accounts_[listing.locate].slice_cost = mean_slice_cost_;
  }
}

void CopyPolicy::add_demands(std::span<const CopyDemand> demands) {
  const auto restored_slice_count = static_cast<Duration>(std::min(slice_index_ + 1, kRestoreSliceCount));
  for (const auto& [locate, benefit] : demands) {
    if (!is_listed(locate)) continue;
    auto& [credit, slice_cost, required_slice_count] = accounts_[locate];
    if (required_slice_count > 0) required_slice_count = kMaxIdleSliceCount;
    credit = std::min<Duration>(credit + benefit, 2 * kRestoreSliceCount * slice_cost);
    if (credit > restored_slice_count * slice_cost) locates_.set(locate);
  }
}

void CopyPolicy::require_instrument(Locate locate) {
  if (!is_listed(locate)) return;
  accounts_[locate].required_slice_count = kMaxIdleSliceCount;
  locates_.set(locate);
}

void CopyPolicy::record_image(Locate locate, std::uint32_t message_count) {
  Duration& cost = accounts_[locate].slice_cost;
  cost = (3 * cost + estimate_slice_cost(message_count)) / 4;
}

void CopyPolicy::advance_to_slice(SliceIndex index) {
  const SliceIndex previous_index = std::exchange(slice_index_, index);
  if (index <= previous_index) return;
  for (std::size_t locate = 0; locate < accounts_.size(); ++locate) {
    auto& [credit, slice_cost, required_slice_count] = accounts_[locate];
    if (slice_cost == 0) continue;
    credit = std::max<Duration>(credit - static_cast<Duration>(index - previous_index) * slice_cost, 0);
    required_slice_count -= std::min(required_slice_count, index - previous_index);
    if (credit == 0 && required_slice_count == 0) locates_.reset(locate);
    if (!locates_[locate]) slice_cost += (mean_slice_cost_ - slice_cost) / kCostDecayDivisor;
  }
}

void CopyWindow::move_session(std::optional<VenuePosition> old_position, std::optional<VenuePosition> new_position,
                              SliceIndex max_size) {
  if (new_position) weights_[new_position->slice_index] += get_session_weight(*new_position);
  if (old_position && (weights_.at(old_position->slice_index) -= get_session_weight(*old_position)) == 0)
    weights_.erase(old_position->slice_index);
  if (weights_.empty()) return;
  // The window waits for a session that is a little behind it, as after a restart.
  Range range = find_best_range(first_slice_ - std::min(first_slice_, max_size), max_size);
  if (const Range best_range = find_best_range(0, max_size); best_range.weight > 2 * range.weight) {
    range = best_range;
    first_slice_ = range.first_slice;
  }
  first_slice_ = std::max(first_slice_, range.first_slice);
  end_slice_ = std::clamp(range.last_slice + 1 + kLeadSliceCount, first_slice_, first_slice_ + max_size + 1);
}

CopyWindow::Range CopyWindow::find_best_range(SliceIndex min_slice, SliceIndex max_size) const {
  Range best_range;
  std::uint64_t weight = 0;
  for (auto first = weights_.lower_bound(min_slice), end = first; first != weights_.end(); ++first) {
    for (; end != weights_.end() && end->first < first->first + max_size; ++end) weight += end->second;
    if (weight > best_range.weight) best_range = {first->first, std::prev(end)->first, weight};
    weight -= first->second;
  }
  return best_range;
}

}  // namespace lomond
