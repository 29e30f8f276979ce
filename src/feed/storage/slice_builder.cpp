#include "feed/storage/slice_builder.h"

#include "feed/storage/book_restore.h"
#include "feed/storage/chunk_tasks.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {

SliceBuilder::SliceBuilder(JournalStore& store, ChunkSource& source, SliceBuilderConfig config)
    : store_(store), source_(source), config_(std::move(config)) {
  if (config_.selection.is_all) config_.partitions.set();
  selection_ = config_.partitions.set(0);
  for (const Symbol symbol : config_.selection.symbols) selected_symbols_.insert(symbol.get_bits());
  get_normalizer(0);
}

PartitionNormalizer& SliceBuilder::get_normalizer(PartitionId partition) {
  std::optional<PartitionNormalizer>& normalizer = normalizers_[partition];
  if (normalizer) return *normalizer;
  normalizer.emplace(config_.partitions[partition] ? SymbolSelection{.is_all = true} : config_.selection,
                     config_.build_book_index);
  for (const Locate locate : std::exchange(ignored_locates_[partition], {})) normalizer->ignore_locate(locate);
  return *normalizer;
}

void SliceBuilder::restore_state() {
  catalog_.emplace();
  if (config_.open_earlier_feed && config_.first_slice > 0) {
    const std::unique_ptr<ChunkSource> source = config_.open_earlier_feed(0);
    for (const SliceManifest* manifest = nullptr;
         catalog_->get_slice_count() < config_.first_slice && (manifest = source->read_manifest()) != nullptr;)
      catalog_->add_manifest(*manifest);
  }
  extend_catalog(*catalog_, store_, ReadMode::kCommitted, config_.first_slice);
  add_locates(catalog_->get_listings(), catalog_->get_unlisted_locates());
  restore_books(
      store_, *catalog_, config_.first_slice, selection_.restrict_to(~config_.excluded_partitions),
      config_.restore_thread_count,
      [this](PartitionId partition, ByteSpan chunk) { get_normalizer(partition).apply_chunk(chunk); },
      config_.open_earlier_feed);
}

void SliceBuilder::restrict_symbols(std::span<const Symbol> symbols) {
  std::unordered_set<std::uint64_t> remaining_symbols;
  for (const Symbol symbol : symbols) {
    if (selected_symbols_.contains(symbol.get_bits())) remaining_symbols.insert(symbol.get_bits());
  }
  selected_symbols_ = std::move(remaining_symbols);
  if (!catalog_) return;
  const ChunkSelection previous_selection = std::exchange(selection_, config_.partitions);
  for (const Listing& listing : catalog_->get_listings()) {
    if (selected_symbols_.contains(listing.symbol.get_bits())) selection_.add_locate(listing.locate);
    if (previous_selection.has_locate(listing.locate)) ignore_locate(listing.locate);
  }
}

// Does nothing if the locate is selected.
void SliceBuilder::ignore_locate(Locate locate) {
  if (selection_.has_locate(locate)) return;
  std::optional<PartitionNormalizer>& normalizer = normalizers_[get_partition(locate)];
  normalizer ? normalizer->ignore_locate(locate) : ignored_locates_[get_partition(locate)].push_back(locate);
}

// A chunk may have messages of an unselected instrument although no earlier chunk had its listing.
void SliceBuilder::add_locates(std::span<const Listing> listings, std::span<const Locate> unlisted_locates) {
  for (const Listing& listing : listings) {
    if (selected_symbols_.contains(listing.symbol.get_bits())) selection_.add_locate(listing.locate);
    ignore_locate(listing.locate);
  }
  for (const Locate locate : unlisted_locates) ignore_locate(locate);
}

std::optional<BuiltSlice> SliceBuilder::build_slice(const SliceAllocator& allocate_image) {
  const SliceManifest* manifest = source_.read_manifest();
  if (manifest == nullptr) return std::nullopt;
  if (!catalog_) restore_state();
  add_locates(manifest->new_listings, manifest->new_unlisted_locates);
  catalog_->add_locates(*manifest);

  SliceChunks input = source_.read_chunks(selection_.restrict_to(~config_.excluded_partitions & ~failed_partitions_));
  for (PartitionFailure& failure : input.failures) {
    failed_partitions_.set(failure.partition);
    normalizers_[failure.partition].reset();
    failures_.push_back(std::move(failure));
  }

  const bool has_book_index =
      config_.build_book_index && !(config_.can_omit_book_index && config_.can_omit_book_index(*manifest));
  BuiltSlice slice{
      .view = {.info = manifest->info, .listings = catalog_->get_listings(), .has_book_index = has_book_index},
      .manifest = *manifest,
      .chunks = std::make_shared<ChunkArray>(std::move(input.chunks)),
      .failures = failures_};
  // Matching reads the books of idle partitions too.
  PartitionSet indexed_partitions;
  for (PartitionId partition = 0; has_book_index && partition < kPartitionCount; ++partition) {
    indexed_partitions[partition] = normalizers_[partition].has_value();
  }
  run_chunk_tasks(*slice.chunks, indexed_partitions, config_.thread_count, [&](PartitionId partition) {
    get_normalizer(partition).set_book_index(has_book_index);
    get_normalizer(partition).normalize_chunk((*slice.chunks)[partition], [&](std::size_t size) {
      const std::span<std::uint8_t> image = allocate_image(partition, size);
      slice.view.partitions[partition] = image;
      return image;
    });
  });
  return slice;
}

}  // namespace lomond
