// The stored form of chunks and snapshot chunks.
#pragma once

#include "base/bytes.h"

namespace lomond {

enum class ChunkCompression : std::uint8_t {
  kNone,      // For a feed that is read once, on the same core; see journal/decisions/feed-compression.md.
  kColumnar,  // Fields as deltas in columns, then zstd.
};

// Requires whole framed ITCH messages with valid lengths.
Bytes encode_chunk(ByteSpan chunk, ChunkCompression compression);
// Throws Error if the record is malformed or has another version.
Bytes decode_chunk(ByteSpan record);

}  // namespace lomond
