// Normalizes the chunks of a ChunkSource into slices.
#pragma once

#include <functional>

#include "feed/chunk_source.h"
#include "journal/store.h"

namespace lomond {

class PartitionNormalizer;

struct SliceBuilderConfig {
  SymbolSelection selection;
  PartitionSet partitions;  // Built with all their instruments, in addition to `selection` and partition 0.
  bool build_book_index = false;
  std::size_t thread_count = 1;
  SliceIndex first_slice = 0;  // The journal slice at which the source starts.
};

// Returns `size` writable bytes, aligned to 64, for one partition image. Called from several threads at once.
using SliceAllocator = std::function<std::span<std::uint8_t>(PartitionId partition, std::size_t size)>;

struct BuiltSlice {
  SliceView view;  // Its listings live as long as the builder.
  SliceManifest manifest;
  std::shared_ptr<const ChunkArray> chunks;
  std::vector<PartitionFailure> failures;  // Of this and earlier slices. Their images are empty.
};

class SliceBuilder {
 public:
  // `store` supplies the listings and books that precede first_slice, during the first build_slice.
  SliceBuilder(JournalStore& store, ChunkSource& source, SliceBuilderConfig config);
  ~SliceBuilder();

  // Blocks until the source supplies the next slice. Returns nullopt at its end.
  std::optional<BuiltSlice> build_slice(const SliceAllocator& allocate_image);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lomond
