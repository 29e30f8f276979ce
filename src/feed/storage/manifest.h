// Manifests describe the journalled slices. docs/internals/feed.md specifies the stored format.
#pragma once

#include <bitset>
#include <optional>
#include <string>

#include "book/slice.h"

namespace lomond {

using PartitionSet = std::bitset<kPartitionCount>;
using ChunkArray = std::array<Bytes, kPartitionCount>;
using FeedSequence = std::uint64_t;  // The MoldUDP64 number of a message within its partition, from 1.

inline constexpr std::uint8_t kFeedFormatVersion = 1;
// In version 1, SliceInfo ends with is_last.
inline constexpr std::uint8_t kManifestFormatVersion = 2;

// A chunk that is not empty.
struct ChunkInfo {
  PartitionId partition = 0;
  FeedSequence first_sequence = 0;
  std::uint32_t message_count = 0;
  std::uint32_t byte_count = 0;
  std::uint64_t hash = 0;

  FeedSequence get_end_sequence() const { return first_sequence + message_count; }
  bool matches_bytes(ByteSpan chunk) const;
};

// The messages of a slice that engines send together on the wall clock.
struct TickInfo {
  Timestamp due_time = 0;  // The end of the tick, which is later than all of its messages.
  Timestamp end_time = 0;  // As in SliceInfo.
  std::vector<ChunkInfo> chunks;
};

// Locates the snapshot chunk of one partition in the checkpoint stream.
struct SnapshotInfo {
  PartitionId partition = 0;
  std::uint64_t record_index = 0;
  std::uint64_t hash = 0;
};

struct SliceManifest {
  std::uint8_t version = kManifestFormatVersion;
  SliceInfo info;
  Timestamp start_time = 0;  // The previous slice's end_time.
  std::vector<Listing> new_listings;
  std::vector<Locate> new_unlisted_locates;  // Their symbol is already listed under another locate.
  std::vector<ChunkInfo> chunks;             // In partition order.
  std::vector<TickInfo> ticks;               // Empty in virtual time.
  std::vector<SnapshotInfo> checkpoint;      // The books after this slice; empty if it has no checkpoint.

  // The remaining fields cover the tape from its start to the end of this slice.
  std::uint64_t message_count = 0;
  std::uint64_t tape_offset = 0;  // Uncompressed bytes.
  double file_fraction = 0;       // For progress; estimated if the tape is compressed, and 1 in the last slice.
  std::uint64_t raised_timestamp_count = 0;
  TapeKey last_key = 0;

  std::vector<ChunkInfo> select_chunks(const PartitionSet& partitions) const;
};

Bytes encode_manifest(const SliceManifest& manifest);
// Throws Error if the record is malformed or has an unknown version.
SliceManifest decode_manifest(ByteSpan record);

// Returns a manifest that presents one tick of `slice` as a slice with the given index. It keeps the totals of `slice`.
SliceManifest make_tick_manifest(const SliceManifest& slice, std::size_t tick_index, SliceIndex index);

// Accumulates consecutive manifests from slice 0, in about 50 bytes per slice.
class Catalog {
 public:
  Catalog();

  void add_manifest(const SliceManifest& manifest);
  // Adds only the listings and the unlisted locates, so it accepts the manifest of a tick too.
  void add_locates(const SliceManifest& manifest);

  SliceIndex get_slice_count() const { return infos_.size(); }
  bool is_complete() const { return !infos_.empty() && infos_.back().is_last; }
  const SliceInfo& get_info(SliceIndex index) const { return infos_.at(index); }
  // The span stays valid, and readable from any thread, while manifests are added.
  std::span<const Listing> get_listings() const { return listings_; }
  std::span<const Locate> get_unlisted_locates() const { return unlisted_locates_; }
  // Returns the first sequence of `partition` in the next slice.
  FeedSequence get_next_sequence(PartitionId partition) const { return next_sequences_[partition]; }
  // Returns the slice to which venue time `time` belongs, or the last slice; nullopt if it has not been added yet.
  std::optional<SliceIndex> find_slice(Timestamp time) const;
  // Returns the latest slice below `index` that has a checkpoint.
  std::optional<SliceIndex> find_checkpoint(SliceIndex index) const;

 private:
  std::vector<SliceInfo> infos_;
  std::vector<Listing> listings_;
  std::vector<Locate> unlisted_locates_;
  std::vector<SliceIndex> checkpoint_slices_;
  std::array<FeedSequence, kPartitionCount> next_sequences_;
};

}  // namespace lomond
