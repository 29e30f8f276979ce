#include "journal/client/record_queue.h"

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"

namespace lomond::journal {
namespace {
constexpr std::size_t kMaxIdleQueueCapacity = 256 << 10;
}  // namespace

void RecordQueue::append_records(std::span<const ByteSpan> records) {
  for (const ByteSpan record : records) validate_record_size(record);
  for (const ByteSpan record : records) {
    Encoder(records_).write(record);
    // Another process may be changing `record`, so the digest comes from the copy.
    boundaries_.push_back(
        {hash_bytes(ByteSpan(records_).last(record.size()), boundaries_.back().digest), records_.size()});
  }
}

void RecordQueue::remove_prefix(std::uint64_t end_index) {
  first_index_ = end_index;
  const auto first = boundaries_.begin() + static_cast<std::ptrdiff_t>(first_index_ - base_index_);
  const std::size_t removed_size = first->offset;
  if (2 * removed_size < records_.size()) return;
  records_.erase(records_.begin(), records_.begin() + static_cast<std::ptrdiff_t>(removed_size));
  boundaries_.erase(boundaries_.begin(), first);
  for (Boundary& boundary : boundaries_) boundary.offset -= removed_size;
  base_index_ = first_index_;
  if (records_.empty() && records_.capacity() > kMaxIdleQueueCapacity) records_.shrink_to_fit();
}

RecordBatch RecordQueue::get_batch(std::uint64_t first_index, std::size_t max_size) const {
  const auto first = boundaries_.begin() + static_cast<std::ptrdiff_t>(first_index - base_index_);
  const auto end =
      std::ranges::lower_bound(first, boundaries_.end() - 1, first->offset + max_size, {}, &Boundary::offset);
  return get_records(first_index, first_index + (end - first));
}

RecordBatch RecordQueue::get_records(std::uint64_t first_index, std::uint64_t end_index) const {
  const Boundary& first = boundaries_[first_index - base_index_];
  const Boundary& end = boundaries_[end_index - base_index_];
  return {first_index, end_index, first.digest, end.digest,
          ByteSpan(records_).subspan(first.offset, end.offset - first.offset)};
}

std::size_t RecordQueue::get_memory_size() const {
  const auto boundaries = std::span(boundaries_).subspan(first_index_ - base_index_);
  return records_.size() - boundaries.front().offset + boundaries.subspan(1).size_bytes();
}

}  // namespace lomond::journal
