// The open record of a session, in memory that outlives its worker. Inputs that were saved ahead are delivered without
// a commit, so only this tells the next worker which of them the strategy has received.
#pragma once

#include <array>

#include "base/bytes.h"

namespace lomond {

// Zeroed memory is a valid, empty value. A record is a body that only grows and a short tail that each version
// replaces, so storing it again costs only its new bytes.
class StagedRecord {
 public:
  static constexpr std::size_t kMaxSize = 128 << 10;
  static constexpr std::size_t kMaxUnstableSize = 64;

  // What the writer has stored of its open record. It keeps this in private memory, and resets it for each record.
  struct Progress {
    std::size_t body_size = 0;
    std::uint64_t body_checksum = 0;
  };

  // Later versions of the record must have the same first stable_size bytes, which kMaxUnstableSize follow at most.
  // Requires that all records before record_index are committed. If the process dies meanwhile, the previous version
  // remains.
  void store_record(std::uint64_t record_index, ByteSpan record, std::size_t stable_size, Progress& progress);
  // Returns the last intact version that was stored for record_index, or no bytes.
  Bytes find_record(std::uint64_t record_index) const;
  void clear_records() { tails_ = {}; }

 private:
  static constexpr std::size_t kBlockSize = 128;  // The body has whole blocks.

  struct Tail {
    std::uint64_t checksum;  // Of the body, the tail and the record index.
    std::uint32_t body_size;
    std::uint32_t size;
    std::array<std::uint8_t, kBlockSize + kMaxUnstableSize> content;
  };

  std::uint64_t store_count_;
  std::array<Tail, 2> tails_;
  std::array<std::uint8_t, kMaxSize> body_;
};

}  // namespace lomond
