// Turns the chunks of one partition into partition images, and keeps the partition's books between chunks.
#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "book/slice.h"

namespace lomond {

inline constexpr std::size_t kImageAlignment = 64;

// A message that contradicts the messages before it.
class InconsistentMessageError : public InputError {
 public:
  InconsistentMessageError(TapeKey key, std::string_view description) : InputError("{}", description), key_(key) {}

  TapeKey get_key() const { return key_; }

 private:
  TapeKey key_;
};

// Owns the memory of one partition image. Moving it does not move the bytes.
class ImageBuffer {
 public:
  // Discards the content and returns `size` uninitialized bytes. Reuses the memory if it is large enough.
  std::span<std::uint8_t> allocate_bytes(std::size_t size);
  ByteSpan get_bytes() const { return {reinterpret_cast<const std::uint8_t*>(blocks_.get()), size_}; }

 private:
  struct alignas(kImageAlignment) Block {
    std::uint8_t bytes[kImageAlignment];
  };

  std::unique_ptr<Block[]> blocks_;
  std::size_t block_count_ = 0;
  std::size_t size_ = 0;
};

// Each instrument's messages must come in key order. A function that takes one throws InconsistentMessageError for the
// first inconsistent message, or Error for invalid framing; the normalizer is then unusable. The books of unselected
// instruments are neither built nor validated. Before a locate is listed, its order messages are inconsistent and
// others are skipped.
class PartitionNormalizer {
 public:
  using ImageAllocator = std::function<std::span<std::uint8_t>(std::size_t size)>;

  // With build_book_index, images also hold the multi-version book that matching and write_snapshot_at() read.
  PartitionNormalizer(const SymbolSelection& selection, bool build_book_index);
  PartitionNormalizer(PartitionNormalizer&&) noexcept;
  PartitionNormalizer& operator=(PartitionNormalizer&&) noexcept;
  ~PartitionNormalizer();

  // Applies to the following images. Turning it on again costs a sort of each book that has changed meanwhile.
  void set_book_index(bool build_book_index);
  // Makes it skip the messages of a locate other than 0, and frees any book of it.
  void ignore_locate(Locate locate);
  // Calls allocate_image once, for a multiple of kImageAlignment bytes at that alignment, and writes every byte.
  // An indexed image is needed for every slice, even if `chunk` is empty.
  void normalize_chunk(ByteSpan chunk, const ImageAllocator& allocate_image);
  void normalize_chunk(ByteSpan chunk, ImageBuffer& image);
  // Validates `chunk`, which may be a checkpoint, and updates the books without writing an image.
  void apply_chunk(ByteSpan chunk);
  // Returns the snapshot chunk of the selected instruments, from which a new normalizer gets the same books.
  Bytes write_snapshot() const;
  // Returns the snapshot chunk and the MatchingNotes. Applying it to a new normalizer restores this state.
  Bytes write_checkpoint() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns what write_snapshot() would return after those messages of the image's chunk that have a timestamp <= time.
Bytes write_snapshot_at(ByteSpan indexed_image, Timestamp time);

}  // namespace lomond
