// Compresses segments independently, so that they can be compressed in parallel and concatenated.
#pragma once

#include "tape/generator/tape_generator.h"

namespace lomond::generator {

// Replaces `bytes` with one gzip member or zstd frame that has a checksum.
void compress_segment(TapeCompression compression, Bytes& bytes);

}  // namespace lomond::generator
