// The stored form of chunks and snapshot chunks. A compressed record has a section for each instrument, so that a
// reader can receive, decode and verify only those that it has selected. docs/internals/feed.md specifies the format.
#pragma once

#include "feed/storage/chunk_selection.h"

namespace lomond {

enum class ChunkCompression : std::uint8_t {
  kNone,      // For a feed that is read once, on the same core; see journal/decisions/feed-compression.md.
  kColumnar,  // Earlier releases wrote it.
  kByInstrument,
};

// The messages of one instrument in a chunk.
struct SectionInfo {
  std::uint32_t message_count = 0;
  std::uint32_t byte_count = 0;
  std::uint64_t hash = 0;  // Seeded with the chunk's hash and the locate.
};

// What a selection takes from a chunk. The counts are those of the selected messages, and `hash` is the whole chunk's.
struct SelectedChunkInfo : ChunkInfo {
  SelectedChunkInfo(const ChunkInfo& whole_chunk) : ChunkInfo(whole_chunk) {}

  bool matches_selected_bytes(ByteSpan bytes) const;

  // Consecutive in the selected bytes. Absent if those are the whole chunk.
  std::optional<std::vector<std::pair<Locate, SectionInfo>>> sections;
};

// Requires whole framed ITCH messages with valid lengths, and a compression other than kColumnar.
Bytes encode_chunk(ByteSpan chunk, ChunkCompression compression = ChunkCompression::kByInstrument);

// The remaining functions throw Error if the record is malformed or has an unknown version.

// Returns the whole chunk, which the caller must verify.
Bytes decode_chunk(ByteSpan record);
// Returns the selected messages, or throws Error unless they are those of the chunk with hash chunk_hash. They are in
// key order if the selection has the whole partition, and otherwise grouped by instrument. A record without sections
// gives the whole chunk.
Bytes decode_selected_messages(ByteSpan record, PartitionId partition, std::uint64_t chunk_hash,
                               const ChunkSelection& selection);
// Describes the result of decode_selected_messages. It accepts a record from which filter_record removed the messages.
SelectedChunkInfo describe_selected_messages(ByteSpan record, const ChunkInfo& chunk, const ChunkSelection& selection);
// Returns a record that has only what the two functions above need for `selection`, or without keeps_messages, only
// what the second needs.
Bytes filter_record(ByteSpan record, PartitionId partition, const ChunkSelection& selection,
                    bool keeps_messages = true);

}  // namespace lomond
