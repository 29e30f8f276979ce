// Consecutive records of one stream, as they appear in messages and on disk.
#pragma once

#include "base/bytes.h"

namespace lomond::journal {

// A view. The digest of a stream starts at 0, and each record changes it to hash_bytes(record, digest).
struct RecordBatch {
  std::uint64_t first_index = 0;
  std::uint64_t end_index = 0;
  std::uint64_t first_digest = 0;  // Before the first record.
  std::uint64_t end_digest = 0;    // After the last record.
  ByteSpan records;                // Each has a LEB128 size prefix.
};

// Throws Error if the record is larger than kMaxRecordSize.
void validate_record_size(ByteSpan record);
// Throws Error unless the records match the indices and digests.
void verify_batch(const RecordBatch& batch);
// Returns the records [first_index, end_index), which must be within `batch`.
RecordBatch slice_batch(const RecordBatch& batch, std::uint64_t first_index, std::uint64_t end_index);

// A batch that owns its records.
class RecordBuffer {
 public:
  RecordBuffer() = default;
  RecordBuffer(std::uint64_t index, std::uint64_t digest) : bounds_{index, index, digest, digest} {}
  explicit RecordBuffer(const RecordBatch& batch) : RecordBuffer(batch.first_index, batch.first_digest) {
    append_batch(batch);
  }
  // Adopts `records`, which are the bytes of batch.records.
  RecordBuffer(const RecordBatch& batch, Bytes records) : bounds_(batch), records_(std::move(records)) {}

  // Throws Error if the record is larger than kMaxRecordSize.
  void append_record(ByteSpan record);
  // Throws Error unless `batch` continues the hash chain.
  void append_batch(const RecordBatch& batch);
  // Starts again after `index` records with this digest, and keeps the capacity.
  void remove_records(std::uint64_t index, std::uint64_t digest) {
    bounds_ = {index, index, digest, digest};
    records_.clear();
  }
  void reserve(std::size_t size) { records_.reserve(size); }
  RecordBatch get_batch() const;
  std::size_t get_size() const { return records_.size(); }
  const std::uint8_t* get_end() const { return records_.data() + records_.size(); }

 private:
  RecordBatch bounds_;
  Bytes records_;
};

}  // namespace lomond::journal
