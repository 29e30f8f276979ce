#include "tape/tape_digest.h"

#include "base/hash.h"

namespace lomond {

std::uint64_t combine_block_hashes(std::span<const std::uint64_t> block_hashes) {
  return hash_bytes({reinterpret_cast<const std::uint8_t*>(block_hashes.data()), block_hashes.size_bytes()});
}

void TapeDigest::add_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kTapeBlockSize - partial_block_.size());
    append_bytes(partial_block_, bytes.first(size));
    bytes = bytes.subspan(size);
    if (partial_block_.size() < kTapeBlockSize) return;
    block_hashes_.push_back(hash_bytes(partial_block_));
    partial_block_.clear();
  }
}

std::uint64_t TapeDigest::compute_hash() const {
  std::vector<std::uint64_t> block_hashes = block_hashes_;
  if (!partial_block_.empty()) block_hashes.push_back(hash_bytes(partial_block_));
  return combine_block_hashes(block_hashes);
}

}  // namespace lomond
