#include "runtime/strategy/block_sorter.h"

#include <algorithm>
#include <cstdlib>
#include <span>

namespace lomond {

BlockSorter::~BlockSorter() {
  std::ranges::for_each(small_batches_, &Batch::free_blocks);
  std::ranges::for_each(large_batches_, &Batch::free_blocks);
}

void* BlockSorter::take_block(std::size_t size, Allocator allocate_block) {
  constexpr std::size_t kMaxSortedSize = 64 << 10;
  constexpr std::size_t kLargeBatchSize = 4;
  if (size > kMaxSortedSize) return allocate_block(size);
  // The C library's blocks have 8 bytes more than a multiple of 16, so rounding wastes nothing.
  const std::size_t size_class = (size + 7) / 16;
  const std::size_t block_size = 16 * size_class + 8;
  const bool is_small = size_class < kSizeClassCount;
  Batch& batch = is_small ? small_batches_[size_class] : large_batches_[size_class % large_batches_.size()];
  if (batch.block_size != block_size) batch.free_blocks();
  if (batch.block_count == 0) {
    const std::span blocks(batch.blocks.data(), is_small ? batch.blocks.size() : kLargeBatchSize);
    for (void*& block : blocks) block = allocate_block(block_size);
    std::ranges::sort(blocks);
    if (!is_descending_) std::ranges::reverse(blocks);
    batch.block_size = block_size;
    batch.block_count = blocks.size();
  }
  void* block = batch.blocks[--batch.block_count];
  return block != nullptr ? block : allocate_block(size);
}

void BlockSorter::Batch::free_blocks() {
  while (block_count > 0) std::free(blocks[--block_count]);
}

}  // namespace lomond
