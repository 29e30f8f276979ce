#include "feed/storage/filtered_feed.h"

#include "base/hash.h"
#include "feed/storage/sequenced_tape_reader.h"
#include "protocol/itch.h"

namespace lomond {

FilteredFeed::FilteredFeed(JournalStore& store, const SymbolSelection& selection, std::size_t thread_count)
    : source_(store, ReadMode::kCommitted, 0, thread_count),
      is_all_selected_(selection.is_all),
      selection_(selection.is_all ? PartitionSet().set() : PartitionSet().set(0)) {
  for (const Symbol symbol : selection.symbols) symbols_.insert(symbol.get_bits());
}

bool FilteredFeed::read_slice() {
  const SliceManifest* manifest = source_.read_manifest();
  if (manifest == nullptr) return false;
  for (const Listing& listing : manifest->new_listings) {
    if (symbols_.contains(listing.symbol.get_bits())) selection_.add_locate(listing.locate);
  }
  manifest_ = *manifest;
  manifest_.ticks.clear();
  manifest_.checkpoint.clear();
  chunks_ = source_.read_chunks(selection_).chunks;
  if (is_all_selected_) return true;
  manifest_.chunks.clear();
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) filter_chunk(partition);
  return true;
}

void FilteredFeed::filter_chunk(PartitionId partition) {
  Bytes& chunk = chunks_[partition];
  const Bytes unfiltered = std::exchange(chunk, {});
  chunk.reserve(unfiltered.size());
  std::uint32_t message_count = 0;
  TapeKey last_key = 0;
  bool is_in_key_order = true;
  for (const itch::MessageView message : itch::MessageRange(unfiltered)) {
    if (!is_selected(message.get_stock_locate())) continue;
    is_in_key_order &= std::exchange(last_key, message.get_key()) <= message.get_key();
    append_bytes(chunk, message.get_frame());
    ++message_count;
  }
  if (message_count == 0) return;
  if (!is_in_key_order) chunk = merge_chunks({std::move(chunk)});
  manifest_.chunks.push_back({partition, message_counts_[partition] + 1, message_count,
                              static_cast<std::uint32_t>(chunk.size()), hash_bytes(chunk)});
  message_counts_[partition] += message_count;
}

}  // namespace lomond
