// Sequential reading of a file that may be compressed.
#pragma once

#include <memory>

#include "io/file.h"

namespace lomond {

// The uncompressed content of a file. Read failures and damaged compression throw Error.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Stores at least one byte in the non-empty `buffer` and returns the count, or returns 0 at the end.
  virtual std::size_t read_bytes(std::span<std::uint8_t> buffer) = 0;
};

// Detects gzip and zstd by content and accepts concatenated members or frames. `path` may name a pipe.
// A packet capture is converted to BinaryFILE framing, to which start_offset then refers.
// Reading starts at uncompressed byte start_offset; throws Error if the content is shorter.
std::unique_ptr<ByteSource> open_byte_source(const Path& path, std::uint64_t start_offset);

}  // namespace lomond
