#include "cluster/launcher/preflight/transfer_size.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "io/network/channel.h"
#include "strategy_package/build_archive.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxTransferSize = kMaxFrameSize - (16 << 20);  // The frame also has the plan.

}  // namespace

TransferSize::TransferSize(const RunSpec& spec) {
  for (const SharedInput& input : list_shared_inputs(spec)) total_size_ += input.size;
}

void TransferSize::add_build(const StrategySpec& strategy, const Path& name, std::string_view content) {
  for (const std::string_view part : split_build(content, name)) {
    if (part_hashes_.insert(hash_bytes(to_bytes(part))).second) total_size_ += part.size();
  }
  largest_build_ = std::max(largest_build_, std::pair(content.size(), strategy.sim.strategy.name));
}

void TransferSize::check_limit() const {
  if (total_size_ <= kMaxTransferSize) return;
  throw InputError(
      "the strategies' builds and input files exceed the {} MiB that a cluster accepts; the build of '{}' has {} MiB. "
      "Install data files above 8 MiB on every machine, away from the code, and open them by absolute paths",
      kMaxTransferSize >> 20, largest_build_.second, largest_build_.first >> 20);
}

}  // namespace lomond
