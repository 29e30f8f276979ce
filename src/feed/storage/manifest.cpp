#include "feed/storage/manifest.h"

#include "base/codec.h"
#include "base/hash.h"

namespace lomond {

bool ChunkInfo::matches_bytes(ByteSpan chunk) const { return chunk.size() == byte_count && hash_bytes(chunk) == hash; }

std::vector<ChunkInfo> SliceManifest::select_chunks(const PartitionSet& partitions) const {
  std::vector<ChunkInfo> selected = chunks;
  std::erase_if(selected, [&](const ChunkInfo& chunk) { return !partitions[chunk.partition]; });
  return selected;
}

Bytes encode_manifest(const SliceManifest& manifest) { return encode_value(manifest); }

SliceManifest decode_manifest(ByteSpan record) {
  Decoder decoder(record);
  const auto version = decoder.read<std::uint8_t>();
  if (version == 1) {
    SliceInfo info;
    decoder.read_into(info.index, info.end_time, info.market_close_key, info.system_close_key, info.is_last);
    Bytes converted_record = encode_value(kManifestFormatVersion, info);
    append_bytes(converted_record, decoder.get_remainder());
    return decode_manifest(converted_record);
  }
  if (version != kManifestFormatVersion) {
    throw Error("a feed manifest has format version {}; expected 1 to {}", version, kManifestFormatVersion);
  }
  auto manifest = Decoder(record).read_last<SliceManifest>();
  const auto check_partitions = [&](const auto& entries) {
    for (const auto& entry : entries) {
      if (entry.partition < kPartitionCount) continue;
      throw Error("the manifest of slice {} names partition {}", manifest.info.index, entry.partition);
    }
  };
  check_partitions(manifest.chunks);
  check_partitions(manifest.checkpoint);
  for (const TickInfo& tick : manifest.ticks) check_partitions(tick.chunks);
  return manifest;
}

SliceManifest make_tick_manifest(const SliceManifest& slice, std::size_t tick_index, SliceIndex index) {
  const TickInfo& tick = slice.ticks.at(tick_index);
  const auto hide_future_key = [&](TapeKey key) { return get_key_time(key) < tick.due_time ? key : kMaxTapeKey; };
  SliceManifest manifest{.info = {.index = index,
                                  .end_time = tick.end_time,
                                  .market_close_key = hide_future_key(slice.info.market_close_key),
                                  .system_close_key = hide_future_key(slice.info.system_close_key),
                                  .is_last = slice.info.is_last && tick_index + 1 == slice.ticks.size(),
                                  .start_of_messages_key = hide_future_key(slice.info.start_of_messages_key),
                                  .system_open_key = hide_future_key(slice.info.system_open_key),
                                  .market_open_key = hide_future_key(slice.info.market_open_key)},
                         .start_time = tick_index == 0 ? slice.start_time : slice.ticks[tick_index - 1].end_time,
                         .chunks = tick.chunks,
                         .message_count = slice.message_count,
                         .tape_offset = slice.tape_offset,
                         .file_fraction = slice.file_fraction,
                         .raised_timestamp_count = slice.raised_timestamp_count,
                         .last_key = slice.last_key};
  if (tick_index == 0) manifest.new_unlisted_locates = slice.new_unlisted_locates;
  for (const Listing& listing : slice.new_listings) {
    const Timestamp time = get_key_time(listing.key);
    if (time >= manifest.start_time && time < tick.due_time) manifest.new_listings.push_back(listing);
  }
  return manifest;
}

Catalog::Catalog() { next_sequences_.fill(1); }

void Catalog::add_manifest(const SliceManifest& manifest) {
  if (manifest.info.index != infos_.size()) {
    throw Error("the manifest of slice {} has index {}", infos_.size(), manifest.info.index);
  }
  infos_.push_back(manifest.info);
  add_locates(manifest);
  if (!manifest.checkpoint.empty()) checkpoint_slices_.push_back(manifest.info.index);
  for (const ChunkInfo& chunk : manifest.chunks) next_sequences_[chunk.partition] = chunk.get_end_sequence();
}

void Catalog::add_locates(const SliceManifest& manifest) {
  const std::vector<Listing>& listings = manifest.new_listings;
  constexpr std::size_t kMaxListingCount = std::numeric_limits<Locate>::max();
  // Room for every locate keeps spans valid. Untouched pages cost no memory, and a copy of the catalog lacks it.
  listings_.reserve(kMaxListingCount);
  if (listings_.size() + listings.size() > kMaxListingCount) {
    throw Error("the feed lists {} instruments, more than there are locates", listings_.size() + listings.size());
  }
  listings_.insert(listings_.end(), listings.begin(), listings.end());
  std::ranges::copy(manifest.new_unlisted_locates, std::back_inserter(unlisted_locates_));
}

std::optional<SliceIndex> Catalog::find_slice(Timestamp time) const {
  const auto position = std::ranges::upper_bound(infos_, time, {}, &SliceInfo::end_time);
  if (position != infos_.end()) return position->index;
  return is_complete() ? std::optional(infos_.back().index) : std::nullopt;
}

std::optional<SliceIndex> Catalog::find_checkpoint(SliceIndex index) const {
  const auto position = std::ranges::lower_bound(checkpoint_slices_, index);
  return position == checkpoint_slices_.begin() ? std::nullopt : std::optional(*std::prev(position));
}

}  // namespace lomond
