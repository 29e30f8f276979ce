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

void CopyPolicy::drop_copies() {
  for (Account& account : accounts_) account = {.slice_cost = account.slice_cost};
  locates_.reset();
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

}  // namespace lomond
