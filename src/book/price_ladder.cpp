#include "book/price_ladder.h"

namespace lomond {

PriceLadder::Insertion PriceLadder::insert_far_level(PriceRank rank, LevelIndex new_level) {
  auto [position, is_new] = far_.try_emplace(rank, new_level);
  if (!is_new) return {position->second, false};
  return {++position == far_.end() ? near_.front().level : position->second, true};
}

void PriceLadder::spill_levels() {
  const auto last = near_.begin() + kTransferLevelCount;
  for (auto entry = near_.begin(); entry != last; ++entry) far_.emplace_hint(far_.end(), entry->rank, entry->level);
  near_.erase(near_.begin(), last);
}

void PriceLadder::refill_levels() {
  auto entry = std::prev(far_.end(), static_cast<std::ptrdiff_t>(std::min(far_.size(), kTransferLevelCount)));
  for (; entry != far_.end(); entry = far_.erase(entry)) near_.push_back({entry->first, entry->second});
}

}  // namespace lomond
