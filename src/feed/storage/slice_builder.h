// Normalizes the chunks of a ChunkSource into slices.
#pragma once

#include <unordered_set>

#include "book/partition_normalizer.h"
#include "feed/storage/chunk_source.h"
#include "journal/store.h"

namespace lomond {

struct SliceBuilderConfig {
  SymbolSelection selection;
  PartitionSet partitions;           // Built with all their instruments, in addition to `selection` and partition 0.
  PartitionSet excluded_partitions;  // Never built, because another builder has them.
  bool build_book_index = false;
  std::function<bool(const SliceManifest&)> can_omit_book_index;  // Optional.
  std::size_t thread_count = 1;
  std::size_t restore_thread_count = thread_count;  // For the books that precede first_slice.
  SliceIndex first_slice = 0;                       // The journal slice at which the source starts.
  ChunkSourceOpener open_earlier_feed;  // Optional. Supplies the manifests and chunks before it, instead of the store.
};

// Returns `size` writable bytes, aligned to 64, for one partition image. Called from several threads at once.
using SliceAllocator = std::function<std::span<std::uint8_t>(PartitionId partition, std::size_t size)>;

// Private memory for the images of one slice at a time.
class ImageMemory {
 public:
  SliceAllocator get_allocator() {
    return [this](PartitionId partition, std::size_t size) { return images_[partition].allocate_bytes(size); };
  }

 private:
  std::array<ImageBuffer, kPartitionCount> images_;
};

struct BuiltSlice {
  // Its listings live as long as the builder. A partition has no image before its first message, nor, without the book
  // index, while it is idle.
  SliceView view;
  SliceManifest manifest;
  std::shared_ptr<const ChunkArray> chunks;
  std::vector<PartitionFailure> failures;  // Of this and earlier slices. Their images are empty.
};

class SliceBuilder {
 public:
  // `store` supplies the listings and books that precede first_slice, during the first build_slice.
  SliceBuilder(JournalStore& store, ChunkSource& source, SliceBuilderConfig config);

  // Blocks until the source supplies the next slice. Returns nullopt at its end.
  std::optional<BuiltSlice> build_slice(const SliceAllocator& allocate_image);
  // Reads and builds no further instruments than `symbols`, apart from whole partitions. It adds none.
  void restrict_symbols(std::span<const Symbol> symbols);

 private:
  PartitionNormalizer& get_normalizer(PartitionId partition);
  void restore_state();
  void ignore_locate(Locate locate);
  void add_locates(std::span<const Listing> listings, std::span<const Locate> unlisted_locates);

  JournalStore& store_;
  ChunkSource& source_;
  SliceBuilderConfig config_;
  std::unordered_set<std::uint64_t> selected_symbols_;
  std::optional<Catalog> catalog_;  // From the first slice on, only its locates are updated.
  ChunkSelection selection_;
  std::array<std::vector<Locate>, kPartitionCount> ignored_locates_;  // Until their partition has a normalizer.
  PartitionSet failed_partitions_;
  std::vector<PartitionFailure> failures_;
  std::array<std::optional<PartitionNormalizer>, kPartitionCount> normalizers_;
};

}  // namespace lomond
