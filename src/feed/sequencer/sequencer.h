// Validates a tape and journals it as the feed.
#pragma once

#include <functional>

#include "book/slice.h"
#include "feed/storage/chunk_codec.h"
#include "io/file.h"
#include "journal/store.h"

namespace lomond {

struct SequencerConfig {
  Path tape_path;
  std::uint32_t slice_messages = 512 << 10;
  std::uint32_t checkpoint_slices = 32;  // 0 writes no book checkpoints.
  std::size_t thread_count = 1;          // With 1, everything runs on the calling thread.
  Timestamp end_time = kNever;           // The tape ends before the first message at or after this time.
  ChunkCompression compression = ChunkCompression::kByInstrument;
  // Optional. Called on the calling thread before a slice is written; blocks until the slice may be.
  std::function<void(SliceIndex)> wait_for_window;
  Duration tick_duration = 0;               // In tape time; 0 in virtual time.
  Timestamp tick_start_time = 0;            // When pacing starts. Earlier messages are not divided into ticks.
  std::uint32_t max_chunk_size = 64 << 20;  // See CutterConfig. Every call for one feed must pass the same value.
  Duration busy_tick_duration = 0;          // See CutterConfig.
  std::optional<std::uint64_t> expected_tape_hash;
  // Slices that share a commit. The first batches are smaller. Above 1, wait_for_window must not block.
  std::size_t max_batch_slices = 1;
  // If set, the slices are those of this journal's feed, with the instruments of `selection`. The tape is not read, and
  // the settings that cut it do not apply.
  JournalStore* earlier_store = nullptr;
  SymbolSelection selection;
};

// Returns when the feed is sealed. Continues a feed that an earlier call left unfinished. Throws InputError, and leaves
// the feed unsealed, if the tape is invalid, or differs from expected_tape_hash or from what is already journalled.
// The result is the message_count of the last manifest.
std::uint64_t run_sequencer(JournalStore& store, const SequencerConfig& config);

}  // namespace lomond
