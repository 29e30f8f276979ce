// Controls the order of the addresses of heap blocks. Address randomization moves the heap as a whole, so a container
// that is ordered by pointers would otherwise have the same order on every path.
#pragma once

#include <array>
#include <cstddef>

namespace lomond {

// Allocates blocks of equal size in batches, and returns those of a batch in the order of their addresses.
class BlockSorter {
 public:
  using Allocator = void* (*)(std::size_t) noexcept;

  explicit BlockSorter(bool is_descending) : is_descending_(is_descending) {}
  BlockSorter(const BlockSorter&) = delete;
  BlockSorter& operator=(const BlockSorter&) = delete;
  ~BlockSorter();

  // As allocate_block, which is the C library's malloc.
  void* take_block(std::size_t size, Allocator allocate_block);

 private:
  static constexpr std::size_t kSizeClassCount = 64;

  struct Batch {
    std::size_t block_size = 0;
    std::size_t block_count = 0;
    std::array<void*, 32> blocks{};

    void free_blocks();
  };

  bool is_descending_;
  std::array<Batch, kSizeClassCount> small_batches_;
  std::array<Batch, kSizeClassCount - 3> large_batches_;  // Sizes share them. A prime count separates powers of two.
};

}  // namespace lomond
