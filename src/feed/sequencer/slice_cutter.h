// Turns a tape into keyed messages, and those into chunks and manifests.
#pragma once

#include <unordered_set>

#include "feed/sequencer/read_ahead_tape.h"
#include "feed/storage/manifest.h"
#include "tape/tape_reader.h"

namespace lomond {

struct CutterConfig {
  Path tape_path;
  std::uint32_t slice_messages = 512 << 10;
  Timestamp end_time = kNever;    // The tape ends before the first message at or after this time.
  Duration tick_duration = 0;     // In tape time; 0 omits the ticks.
  Timestamp tick_start_time = 0;  // A slice's messages before this time form one tick.
  // A slice ends early when a chunk reaches this size. By default, chunks then fit journal records.
  std::uint32_t max_chunk_size = 64 << 20;
  // A tick costs a packet, a hash and an image per partition. Once more than half of the partitions have messages in
  // it, it absorbs the following ticks, up to this total duration.
  Duration busy_tick_duration = 0;
  // A slice also ends when all its chunks reach this size, because a publisher sends them in one frame.
  std::uint32_t max_slice_size = 192 << 20;
  // Another thread reads this many bytes ahead. It is ignored with an end_time, after which the tape may be invalid.
  std::size_t read_ahead_size = 0;
};

struct CutSlice {
  SliceManifest manifest;  // Without a checkpoint.
  ChunkArray chunks;

  // Returns the position in the tape of the slice's message with this key.
  TapePosition find_position(TapeKey key) const;
};

class SliceSupplier {
 public:
  virtual ~SliceSupplier() = default;

  // Requires that the last slice has not been returned. Throws InputError if the tape is invalid.
  virtual CutSlice cut_slice() = 0;
  // Requires that the last slice has been returned. Returns the hash of the tape.
  virtual std::uint64_t finish_tape() = 0;
};

// A stock directory message becomes a listing only if both its locate and its symbol are new.
class SliceCutter final : public SliceSupplier {
 public:
  explicit SliceCutter(const CutterConfig& config);
  SliceCutter(const SliceCutter&) = delete;
  SliceCutter& operator=(const SliceCutter&) = delete;

  CutSlice cut_slice() override;
  // Reads what follows end_time, and hashes all bytes that were read. Throws InputError if the compression is damaged.
  std::uint64_t finish_tape() override;

 private:
  // The part of a partition's chunk that has been cut.
  struct ChunkExtent {
    std::uint32_t message_count = 0;
    std::uint32_t byte_count = 0;
  };
  using Extents = std::array<ChunkExtent, kPartitionCount>;

  std::optional<Timestamp> peek_time();
  bool is_tick_busy(const Extents& tick_start) const;
  void copy_messages(CutSlice& slice, Timestamp end_time);
  void record_listing(ByteSpan bytes, TapeKey key, SliceManifest& manifest);
  void record_system_event(ByteSpan bytes, TapeKey key, TapePosition position);
  std::vector<ChunkInfo> describe_chunks(const ChunkArray& chunks, const Extents& start) const;

  CutterConfig config_;
  TapePosition position_;
  TapeDigest digest_;
  TapeReader reader_;
  std::optional<ReadAheadTape> read_ahead_tape_;
  double estimated_tape_size_;
  ByteSpan block_;                        // The unread part of the reader's block.
  std::uint64_t slice_start_offset_ = 0;  // In the tape.
  std::uint64_t end_message_index_ = 0;   // Of the slice being cut.
  SliceInfo info_;                        // Of the slice being cut; until it ends, end_time is the previous slice's.
  TapeKey last_key_ = 0;
  std::uint64_t raised_timestamp_count_ = 0;
  std::array<FeedSequence, kPartitionCount> first_sequences_;
  Extents extents_;
  std::unordered_set<Locate> known_locates_;
  std::unordered_set<std::uint64_t> listed_symbols_;
};

}  // namespace lomond
