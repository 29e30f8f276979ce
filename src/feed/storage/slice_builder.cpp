#include "feed/storage/slice_builder.h"

#include "feed/storage/book_restore.h"
#include "feed/storage/chunk_tasks.h"
#include "feed/storage/journal_chunk_source.h"
#include "protocol/itch.h"

namespace lomond {

SliceBuilder::SliceBuilder(JournalStore& store, ChunkSource& source, SliceBuilderConfig config)
    : store_(store), source_(source), config_(std::move(config)) {
  if (config_.selection.is_all) config_.partitions.set();
  partitions_ = config_.partitions.set(0);
  for (const Symbol symbol : config_.selection.symbols) selected_symbols_.insert(symbol.get_bits());
  get_normalizer(0);
}

PartitionNormalizer& SliceBuilder::get_normalizer(PartitionId partition) {
  std::optional<PartitionNormalizer>& normalizer = normalizers_[partition];
  if (normalizer) return *normalizer;
  return normalizer.emplace(config_.partitions[partition] ? SymbolSelection{.is_all = true} : config_.selection,
                            config_.build_book_index);
}

void SliceBuilder::restore_state() {
  catalog_ = read_catalog(store_, ReadMode::kCommitted, config_.first_slice);
  for (const Listing& listing : catalog_->get_listings()) {
    if (selected_symbols_.contains(listing.symbol.get_bits())) partitions_.set(get_partition(listing.locate));
  }
  restore_books(store_, *catalog_, config_.first_slice, partitions_ & ~config_.excluded_partitions,
                config_.restore_thread_count,
                [this](PartitionId partition, ByteSpan chunk) { get_normalizer(partition).apply_chunk(chunk); });
}

// The partition has had no selected instrument, so its normalizer only needs to learn which locates to ignore.
void SliceBuilder::join_partition(PartitionId partition) {
  Bytes directory;
  TapeKey key = 0;
  const auto ignore_locate = [&](Locate locate) {
    if (get_partition(locate) == partition) itch::append_stock_directory(directory, ++key, locate, Symbol());
  };
  std::ranges::for_each(catalog_->get_listings(), ignore_locate, &Listing::locate);
  std::ranges::for_each(catalog_->get_unlisted_locates(), ignore_locate);
  get_normalizer(partition).apply_chunk(directory);
  partitions_.set(partition);
}

std::optional<BuiltSlice> SliceBuilder::build_slice(const SliceAllocator& allocate_image) {
  const SliceManifest* manifest = source_.read_manifest();
  if (manifest == nullptr) return std::nullopt;
  if (!catalog_) restore_state();
  for (const Listing& listing : manifest->new_listings) {
    const PartitionId partition = get_partition(listing.locate);
    if (!partitions_[partition] && selected_symbols_.contains(listing.symbol.get_bits())) join_partition(partition);
  }
  catalog_->add_locates(*manifest);

  SliceChunks input = source_.read_chunks(partitions_ & ~config_.excluded_partitions & ~failed_partitions_);
  for (PartitionFailure& failure : input.failures) {
    failed_partitions_.set(failure.partition);
    normalizers_[failure.partition].reset();
    failures_.push_back(std::move(failure));
  }

  BuiltSlice slice{.view = {manifest->info, catalog_->get_listings()},
                   .manifest = *manifest,
                   .chunks = std::make_shared<ChunkArray>(std::move(input.chunks)),
                   .failures = failures_};
  // Matching reads the books of idle partitions too.
  PartitionSet indexed_partitions;
  for (PartitionId partition = 0; config_.build_book_index && partition < kPartitionCount; ++partition) {
    indexed_partitions[partition] = normalizers_[partition].has_value();
  }
  run_chunk_tasks(*slice.chunks, indexed_partitions, config_.thread_count, [&](PartitionId partition) {
    get_normalizer(partition).normalize_chunk((*slice.chunks)[partition], [&](std::size_t size) {
      const std::span<std::uint8_t> image = allocate_image(partition, size);
      slice.view.partitions[partition] = image;
      return image;
    });
  });
  return slice;
}

}  // namespace lomond
