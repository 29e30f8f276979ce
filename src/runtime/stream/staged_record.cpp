#include "runtime/stream/staged_record.h"

#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "base/hash.h"

namespace lomond {

void StagedRecord::store_record(std::uint64_t record_index, ByteSpan record) {
  LOMOND_CHECK(record.size() <= kMaxSize, "size={}", record.size());
  Slot& slot = slots_[(store_count_ + 1) % slots_.size()];
  std::ranges::copy(record, slot.content.begin());
  slot.size = record.size();
  slot.checksum = hash_bytes(record, record_index);
  std::atomic_signal_fence(std::memory_order_release);
  ++store_count_;
}

ByteSpan StagedRecord::find_record(std::uint64_t record_index) const {
  for (const std::uint64_t count : {store_count_, store_count_ + 1}) {
    const Slot& slot = slots_[count % slots_.size()];
    const ByteSpan record = ByteSpan(slot.content).first(std::min(slot.size, kMaxSize));
    if (slot.checksum == hash_bytes(record, record_index)) return record;
  }
  return {};
}

}  // namespace lomond
