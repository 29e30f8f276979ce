#include "journal/record_batch.h"

#include "base/codec.h"
#include "base/hash.h"
#include "journal/store.h"

namespace lomond::journal {
namespace {

RecordBatch skip_records(RecordBatch batch, std::uint64_t first_index) {
  Decoder decoder(batch.records);
  for (; batch.first_index < first_index; ++batch.first_index) {
    batch.first_digest = hash_bytes(decoder.read<ByteSpan>(), batch.first_digest);
  }
  batch.records = decoder.get_remainder();
  return batch;
}

}  // namespace

void validate_record_size(ByteSpan record) {
  if (record.size() > kMaxRecordSize) throw Error("record size={} exceeds {}", record.size(), kMaxRecordSize);
}

void verify_batch(const RecordBatch& batch) {
  const RecordBatch remainder = skip_records(batch, batch.end_index);
  if (batch.first_index > batch.end_index || !remainder.records.empty() || remainder.first_digest != batch.end_digest) {
    throw Error("records [{}, {}) do not match their digest", batch.first_index, batch.end_index);
  }
}

RecordBatch slice_batch(const RecordBatch& batch, std::uint64_t first_index, std::uint64_t end_index) {
  LOMOND_CHECK(batch.first_index <= first_index && first_index <= end_index && end_index <= batch.end_index,
               "slice [{}, {}) is outside batch [{}, {})", first_index, end_index, batch.first_index, batch.end_index);
  const RecordBatch slice = skip_records(batch, first_index);
  if (end_index == batch.end_index) return slice;
  const RecordBatch remainder = skip_records(slice, end_index);
  return {first_index, end_index, slice.first_digest, remainder.first_digest,
          slice.records.first(slice.records.size() - remainder.records.size())};
}

void RecordBuffer::append_record(ByteSpan record) {
  validate_record_size(record);
  Encoder(records_).write(record);
  ++bounds_.end_index;
  bounds_.end_digest = hash_bytes(record, bounds_.end_digest);
}

void RecordBuffer::append_batch(const RecordBatch& batch) {
  if (batch.first_index != bounds_.end_index || batch.first_digest != bounds_.end_digest) {
    throw Error("record {} does not continue the hash chain of {} records", batch.first_index, bounds_.end_index);
  }
  append_bytes(records_, batch.records);
  bounds_.end_index = batch.end_index;
  bounds_.end_digest = batch.end_digest;
}

RecordBatch RecordBuffer::get_batch() const {
  RecordBatch batch = bounds_;
  batch.records = records_;
  return batch;
}

}  // namespace lomond::journal
