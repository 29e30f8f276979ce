#include "journal/flush_scheduler.h"

#include <algorithm>

namespace lomond::journal {

Timestamp FlushScheduler::update_schedule(Timestamp now, bool is_writing, bool has_deferred_appends) {
  if (!has_deferred_appends) requesting_ids_.clear();
  if (!is_writing && write_start_time_ != kNever) {
    write_duration_ = now - write_start_time_;
    write_start_time_ = kNever;
  }
  if (is_writing || !has_deferred_appends) {
    due_time_ = kNever;
  } else if (requesting_ids_.empty()) {
    due_time_ = std::min(due_time_, now + kMaxDeferral);
  } else if (std::ranges::includes(requesting_ids_, previous_ids_)) {
    due_time_ = now;
  } else {
    due_time_ = std::min(due_time_, now + std::min(kMaxClientWait, 2 * write_duration_));
  }
  return due_time_;
}

void FlushScheduler::begin_write(Timestamp now) {
  previous_ids_.swap(requesting_ids_);
  requesting_ids_.clear();
  write_start_time_ = now;
  due_time_ = kNever;
}

}  // namespace lomond::journal
