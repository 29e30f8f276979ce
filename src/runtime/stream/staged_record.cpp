#include "runtime/stream/staged_record.h"

#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "base/hash.h"

namespace lomond {

void StagedRecord::store_record(std::uint64_t record_index, ByteSpan record, std::size_t stable_size,
                                Progress& progress) {
  LOMOND_CHECK(record.size() <= kMaxSize && record.size() - stable_size <= kMaxUnstableSize, "size={}, stable_size={}",
               record.size(), stable_size);
  for (; progress.body_size + kBlockSize <= stable_size; progress.body_size += kBlockSize) {
    const ByteSpan block = record.subspan(progress.body_size, kBlockSize);
    std::ranges::copy(block, &body_[progress.body_size]);
    progress.body_checksum = hash_bytes(block, progress.body_checksum);
  }
  const ByteSpan content = record.subspan(progress.body_size);
  Tail& tail = tails_[(store_count_ + 1) % tails_.size()];
  std::ranges::copy(content, tail.content.begin());
  tail.body_size = progress.body_size;
  tail.size = content.size();
  tail.checksum = hash_bytes(content, progress.body_checksum + record_index);
  std::atomic_signal_fence(std::memory_order_release);
  ++store_count_;
}

Bytes StagedRecord::find_record(std::uint64_t record_index) const {
  for (const std::uint64_t count : {store_count_, store_count_ + 1}) {
    const Tail& tail = tails_[count % tails_.size()];
    Bytes record;
    std::uint64_t body_checksum = 0;
    while (record.size() < std::min<std::size_t>(tail.body_size, kMaxSize)) {
      const ByteSpan block = ByteSpan(body_).subspan(record.size(), kBlockSize);
      body_checksum = hash_bytes(block, body_checksum);
      append_bytes(record, block);
    }
    const ByteSpan content = ByteSpan(tail.content).first(std::min<std::size_t>(tail.size, tail.content.size()));
    append_bytes(record, content);
    if (tail.checksum == hash_bytes(content, body_checksum + record_index)) return record;
  }
  return {};
}

}  // namespace lomond
