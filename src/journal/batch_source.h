// The part of a RecordSource that splits batches into records.
#pragma once

#include "base/codec.h"
#include "journal/record_batch.h"
#include "journal/store.h"

namespace lomond::journal {

inline Error make_lost_record_error(const std::string& stream, std::uint64_t index) {
  return Error("stream {}: committed record {} has no intact copy", stream, index);
}

class BatchSource : public RecordSource {
 public:
  std::optional<ByteSpan> read_record() final {
    if (decoder_.is_at_end()) {
      batch_ = read_batch();
      if (!batch_) return std::nullopt;
      decoder_ = Decoder(batch_->get_batch().records);
    }
    return decoder_.read<ByteSpan>();
  }

 private:
  // Returns at least one record, or nullopt at the end.
  virtual std::optional<RecordBuffer> read_batch() = 0;

  std::optional<RecordBuffer> batch_;
  Decoder decoder_;
};

}  // namespace lomond::journal
