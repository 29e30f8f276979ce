#include "roles/engine/copy_policy.h"

namespace lomond {
namespace {

// The CPU time to fetch, decode and index a message, and to write an image without any, with cold caches.
constexpr Duration kCopyCostPerMessage = 200;
constexpr Duration kCopyCostPerImage = 80 * kMicrosecond;
// Restoring starts half of the default checkpoint period back, on average.
constexpr std::uint32_t kRestoreSliceCount = 16;
// Keeps a default window of copies below about 500 MB.
constexpr Duration kMaxTotalSliceCost = 256'000 * kCopyCostPerMessage;

}  // namespace

void CopyPolicy::add_demand(const PartitionDemand& demand) {
  Account& account = accounts_.at(demand.partition);
  const Duration restore_cost = kRestoreSliceCount * account.slice_cost;
  account.credit = std::min(account.credit + demand.benefit, 2 * restore_cost);
  if (partitions_[demand.partition] || account.credit <= restore_cost) return;
  if (total_slice_cost_ + account.slice_cost > kMaxTotalSliceCost) return;
  partitions_.set(demand.partition);
  total_slice_cost_ += account.slice_cost;
}

void CopyPolicy::require_partition(PartitionId partition) {
  accounts_[partition].required_slice_count = kRestoreSliceCount;
  partitions_.set(partition);
}

void CopyPolicy::add_slice(std::span<const ChunkInfo> chunks) {
  std::array<std::uint32_t, kPartitionCount> message_counts{};
  for (const ChunkInfo& chunk : chunks) message_counts[chunk.partition] = chunk.message_count;
  total_slice_cost_ = 0;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    Account& account = accounts_[partition];
    const Duration cost = kCopyCostPerImage + message_counts[partition] * kCopyCostPerMessage;
    account.slice_cost = account.slice_cost == 0 ? cost : (account.slice_cost + cost) / 2;
    account.credit = std::max<Duration>(account.credit - cost, 0);
    if (account.required_slice_count > 0) --account.required_slice_count;
    if (account.credit == 0 && account.required_slice_count == 0) partitions_.reset(partition);
    if (partitions_[partition]) total_slice_cost_ += account.slice_cost;
  }
}

}  // namespace lomond
