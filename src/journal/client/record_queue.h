// A writer's uncommitted records. They are contiguous, so any range of them is one batch without copying or hashing.
#pragma once

#include "journal/record_batch.h"

namespace lomond::journal {

class RecordQueue {
 public:
  // Starts empty, after `index` records with this digest.
  explicit RecordQueue(std::uint64_t index = 0, std::uint64_t digest = 0)
      : base_index_(index), first_index_(index), boundaries_{{digest, 0}} {}

  // Throws Error, and appends nothing, if a record is larger than kMaxRecordSize.
  void append_records(std::span<const ByteSpan> records);
  // Removes the records below end_index.
  void remove_prefix(std::uint64_t end_index);
  // Returns the records from first_index to the end, or to the one that reaches max_size bytes. The result is valid
  // until the queue changes.
  RecordBatch get_batch(std::uint64_t first_index, std::size_t max_size) const;
  RecordBatch get_records(std::uint64_t first_index, std::uint64_t end_index) const;
  std::uint64_t get_end_digest() const { return boundaries_.back().digest; }
  std::size_t get_memory_size() const;

 private:
  struct Boundary {
    std::uint64_t digest;
    std::size_t offset;
  };

  std::uint64_t base_index_;  // Of boundaries_[0]. The records below first_index_ are removed but not yet erased.
  std::uint64_t first_index_;
  std::vector<Boundary> boundaries_;  // Before each record, and after the last.
  Bytes records_;
};

}  // namespace lomond::journal
