// Turns a tape into keyed messages, and those into chunks and manifests.
#pragma once

#include <unordered_set>

#include "feed/manifest.h"
#include "tape/tape_reader.h"

namespace lomond {

struct CutterConfig {
  Path tape_path;
  std::uint32_t slice_messages = 512 << 10;
  Timestamp end_time = kNever;    // The tape ends before the first message at or after this time.
  Duration tick_duration = 0;     // In tape time; 0 omits the ticks.
  Timestamp tick_start_time = 0;  // A slice's messages before this time form one tick.
};

struct CutSlice {
  SliceManifest manifest;  // Without a checkpoint.
  ChunkArray chunks;

  // Returns the position in the tape of the slice's message with this key.
  TapePosition find_position(TapeKey key) const;
};

// A stock directory message becomes a listing only if both its locate and its symbol are new.
class SliceCutter {
 public:
  explicit SliceCutter(const CutterConfig& config);
  // Continues after the slice of `previous`, which is the last manifest in `catalog`.
  SliceCutter(const CutterConfig& config, const Catalog& catalog, const SliceManifest& previous);

  // Requires that the last slice has not been returned. Throws InputError if the tape is invalid.
  CutSlice cut_slice();

 private:
  bool peek_message();
  void copy_messages(CutSlice& slice);
  void add_listing(ByteSpan message, SliceManifest& manifest);
  void close_tick(CutSlice& slice, Timestamp end_time);
  Timestamp get_tick_end(Timestamp time) const;

  // The amount of a partition's chunk that has been cut.
  struct ChunkExtent {
    std::uint32_t message_count = 0;
    std::uint32_t byte_count = 0;
  };
  using Extents = std::array<ChunkExtent, kPartitionCount>;

  std::vector<ChunkInfo> describe_chunks(const ChunkArray& chunks, const Extents& start) const;

  CutterConfig config_;
  TapeReader reader_;
  std::span<std::uint8_t> block_;  // The unread part of the reader's block.
  SliceManifest next_manifest_;    // What the next manifest inherits from the previous one.
  std::array<FeedSequence, kPartitionCount> first_sequences_;
  Extents extents_;
  Extents tick_start_;
  std::bitset<1 << 16> is_listed_;  // By locate.
  std::unordered_set<std::uint64_t> listed_symbols_;
};

}  // namespace lomond
