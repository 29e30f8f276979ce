// zstd frames.
#pragma once

#include "base/bytes.h"

namespace lomond {

// Appends one frame to `output`.
void compress_bytes(ByteSpan input, int level, Bytes& output);

// Replaces `output` with the frame's content. Throws Error if it is damaged or larger than max_size.
void decompress_bytes(ByteSpan frame, std::size_t max_size, Bytes& output);

}  // namespace lomond
