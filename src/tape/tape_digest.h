// The hash of a tape: the XXH3 of the little-endian XXH3s of its file's blocks.
#pragma once

#include "base/bytes.h"

namespace lomond {

inline constexpr std::size_t kTapeBlockSize = 1 << 20;

std::uint64_t combine_block_hashes(std::span<const std::uint64_t> block_hashes);

// Computes the hash of a file that is read sequentially.
class TapeDigest {
 public:
  void add_bytes(ByteSpan bytes);
  std::uint64_t compute_hash() const;

 private:
  std::vector<std::uint64_t> block_hashes_;
  Bytes partial_block_;
};

}  // namespace lomond
