// Sequential reading of a file that may be compressed.
#pragma once

#include <memory>

#include "io/file.h"
#include "tape/tape_digest.h"

namespace lomond {

// The uncompressed content of a file. Read failures and damaged compression throw Error.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Stores at least one byte in the non-empty `buffer` and returns the count, or returns 0 at the end.
  virtual std::size_t read_bytes(std::span<std::uint8_t> buffer) = 0;
};

struct TapeSource {
  std::unique_ptr<ByteSource> messages;  // In BinaryFILE framing, to which a packet capture is converted.
  ByteSource* content = nullptr;         // Before that conversion. `messages` owns it.
  bool is_compressed = false;
};

// Detects gzip and zstd by content and accepts concatenated members or frames. `path` may name a pipe.
// `digest`, unless it is null, receives the file's bytes as they are read.
TapeSource open_tape_source(const Path& path, TapeDigest* digest);
// Likewise, but returns a packet capture as it is. Throws Error if the file is none.
std::unique_ptr<ByteSource> open_capture_file(const Path& path);

}  // namespace lomond
