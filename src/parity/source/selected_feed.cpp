#include "parity/source/selected_feed.h"

#include "base/hash.h"
#include "protocol/itch.h"

namespace lomond {

SelectedFeed::SelectedFeed(const RunReader& run, const SymbolSelection& selection, std::size_t thread_count)
    : source_(run.get_store(), ReadMode::kCommitted, 0, thread_count), filter_(selection) {
  if (!selection.is_all) return;
  locates_.set();
  partitions_.set();
}

bool SelectedFeed::read_slice() {
  const SliceManifest* manifest = source_.read_manifest();
  if (manifest == nullptr) return false;
  std::ranges::copy(manifest->new_listings, std::back_inserter(listings_));
  const auto new_listings = filter_.select_listings(listings_).subspan(selected_count_);
  selected_count_ += new_listings.size();
  for (const Listing& listing : new_listings) {
    locates_.set(listing.locate);
    partitions_.set(get_partition(listing.locate));
  }
  manifest_ = *manifest;
  manifest_.new_listings.assign(new_listings.begin(), new_listings.end());
  manifest_.ticks.clear();
  manifest_.checkpoint.clear();
  chunks_ = source_.read_chunks(partitions_).chunks;
  if (locates_.all()) return true;
  manifest_.chunks.clear();
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) filter_chunk(partition);
  return true;
}

void SelectedFeed::filter_chunk(PartitionId partition) {
  Bytes& chunk = chunks_[partition];
  const Bytes unfiltered = std::exchange(chunk, {});
  chunk.reserve(unfiltered.size());
  std::uint32_t message_count = 0;
  for (const itch::MessageView message : itch::MessageRange(unfiltered)) {
    if (!locates_[message.get_stock_locate()]) continue;
    append_bytes(chunk, message.get_frame());
    ++message_count;
  }
  if (message_count == 0) return;
  manifest_.chunks.push_back({partition, message_counts_[partition] + 1, message_count,
                              static_cast<std::uint32_t>(chunk.size()), hash_bytes(chunk)});
  message_counts_[partition] += message_count;
}

}  // namespace lomond
