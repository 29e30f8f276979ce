#include "adapters/isolation/metered_slice_source.h"

#include "io/process.h"

namespace lomond {
namespace {

// Adds the growth of private memory during its lifetime to a total, which covers all memory meanwhile.
class MemoryMeasurement {
 public:
  explicit MemoryMeasurement(std::atomic<std::size_t>& total_size)
      : total_size_(total_size), previous_total_size_(total_size.exchange(SIZE_MAX)) {}
  MemoryMeasurement(const MemoryMeasurement&) = delete;
  MemoryMeasurement& operator=(const MemoryMeasurement&) = delete;
  ~MemoryMeasurement() {
    if (previous_total_size_ == SIZE_MAX) return;  // An enclosing measurement includes this one.
    total_size_ = std::max(previous_total_size_ + read_private_memory_size(), start_size_) - start_size_;
  }

 private:
  std::atomic<std::size_t>& total_size_;
  std::size_t previous_total_size_;
  std::size_t start_size_ = read_private_memory_size();
};

}  // namespace

MeteredSliceSource::MeteredSliceSource(SliceSource& source, CallMonitor& monitor) : source_(source), monitor_(monitor) {
  monitor.feed_memory_size = 0;
}

const SliceView& MeteredSliceSource::get_slice(SliceIndex index) {
  std::optional<MemoryMeasurement> measurement;
  if (index >= end_index_) measurement.emplace(monitor_.feed_memory_size);
  end_index_ = std::max(end_index_, index + 1);
  return source_.get_slice(index);
}

void MeteredSliceSource::release_slices(SliceIndex index) {
  std::optional<MemoryMeasurement> measurement;
  if (first_index_ < std::min(index, end_index_)) measurement.emplace(monitor_.feed_memory_size);
  first_index_ = std::max(first_index_, index);
  source_.release_slices(index);
}

Bytes MeteredSliceSource::fetch_snapshot(PartitionId partition, Timestamp time) {
  const MemoryMeasurement measurement(monitor_.feed_memory_size);
  return source_.fetch_snapshot(partition, time);
}

void MeteredSliceSource::change_snapshot_memory(const std::function<void()>& change) {
  const MemoryMeasurement measurement(monitor_.feed_memory_size);
  change();
}

}  // namespace lomond
