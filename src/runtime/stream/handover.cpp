#include "runtime/stream/handover.h"

#include "base/clock.h"

namespace lomond {

// ReadMode::kFollow would not tell when the follower has reached the end.
std::optional<ByteSpan> FollowerSource::read_record() {
  for (;;) {
    if (!source_) {
      pass_start_time_ = get_monotonic_time();
      source_ = store_.open_source(stream_, record_count_, ReadMode::kCommitted);
    }
    if (const std::optional<ByteSpan> record = source_->read_record()) {
      ++record_count_;
      return record;
    }
    is_sealed_ = std::exchange(source_, nullptr)->is_sealed();
    if (is_sealed_ || !is_waiting_ || !handover_.is_follower()) return std::nullopt;
    handover_.await_records(record_count_, get_monotonic_time() - pass_start_time_);
  }
}

}  // namespace lomond
