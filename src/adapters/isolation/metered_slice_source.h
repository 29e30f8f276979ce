// Measures the books and slices that a strategy's process builds for itself, which its memory limit excludes.
#pragma once

#include "book/slice.h"
#include "runtime/strategy/call_monitor.h"

namespace lomond {

// Keeps monitor.feed_memory_size at the growth of the process's private memory during the calls of `source`.
class MeteredSliceSource final : public SliceSource {
 public:
  MeteredSliceSource(SliceSource& source, CallMonitor& monitor);

  const SliceView& get_slice(SliceIndex index) override;
  void release_slices(SliceIndex index) override;
  SliceIndex find_slice(Timestamp time) override { return source_.find_slice(time); }
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override;
  void change_snapshot_memory(const std::function<void()>& change) override;

 private:
  SliceSource& source_;
  CallMonitor& monitor_;
  // The slices that `source` holds. Only a call that changes this range is measured.
  SliceIndex first_index_ = 0;
  SliceIndex end_index_ = 0;
};

}  // namespace lomond
