// zstd frames.
#pragma once

#include "base/bytes.h"

namespace lomond {

// Appends one frame to `output`.
void compress_bytes(ByteSpan input, int level, Bytes& output);

// Appends one frame that has Huffman coding but almost no matches. For random bytes from a small alphabet, that is
// smaller than level 1 and twice as fast in both directions.
void compress_literals(ByteSpan input, Bytes& output);

// Replaces `output` with the frame's content. Throws Error if it is damaged or larger than max_size.
void decompress_bytes(ByteSpan frame, std::size_t max_size, Bytes& output);

// Returns a frame that refers to `base`, and is small if `input` resembles it.
Bytes make_patch(ByteSpan base, ByteSpan input);
// Requires the same `base`. Throws like decompress_bytes.
Bytes apply_patch(ByteSpan base, ByteSpan patch, std::size_t max_size);

}  // namespace lomond
