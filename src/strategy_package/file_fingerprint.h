// Identifies the content that a data file had at some time.
#pragma once

#include <optional>

#include "io/file.h"

namespace lomond {

// Both hashes are 0 for anything but a regular file.
struct FileFingerprint {
  static constexpr std::size_t kEncodedSize = 32;

  std::uint64_t status_hash = 0;   // Of the size and the modification time.
  std::uint64_t content_hash = 0;  // 0 if the file was not read.

  // The content decides if both have it.
  bool matches(const FileFingerprint& other) const {
    return content_hash != 0 && other.content_hash != 0 ? content_hash == other.content_hash
                                                        : status_hash == other.status_hash;
  }
};

inline constexpr std::size_t kMaxFingerprintedSize = 64 << 20;

// Reads a file of 1 to max_size bytes, which releases this process's POSIX locks on it.
FileFingerprint read_file_fingerprint(const Path& path, std::size_t max_size = kMaxFingerprintedSize);

std::string encode_file_fingerprint(const FileFingerprint& fingerprint);
// Returns nullopt if `text` is invalid.
std::optional<FileFingerprint> decode_file_fingerprint(std::string_view text);

}  // namespace lomond
