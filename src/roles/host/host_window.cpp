#include "roles/host/host_window.h"

#include "adapters/ring/ring_source.h"

namespace lomond {
namespace {

constexpr SliceIndex kWindowTicks = 4096;
// The next slice is built while the workers read one.
constexpr SliceIndex kMinWindowSlices = 2;
// On the wall clock, the load of `sim` and `replay` would become part of the delays that `live` records. So while it
// runs, they are limited to three times the mean message rate of a real day.
constexpr std::chrono::microseconds kThrottledTimePerMessage(10);

}  // namespace

HostWindow::HostWindow(NodeContext& context, RingWriter& ring, WindowIndex index,
                       std::vector<SessionAssignment> sessions, bool has_ticks)
    : context_(context),
      ring_(ring),
      index_(index),
      sessions_(std::move(sessions)),
      has_ticks_(has_ticks),
      is_throttled_(context.get_clock_policy().is_throttled(context.get_node().path)) {
  ring.get_header().windows[index].published_end = 0;
}

SliceIndex HostWindow::inherit_slices(HostWindow& parent) {
  const std::scoped_lock lock(mutex_, parent.mutex_);
  for (const RetainedSlice& slice : parent.retained_) {
    ring_.publish_slice(index_, slice.memory, retained_.size());
    retained_.push_back(slice);
  }
  next_slice_ = parent.next_slice_;
  return next_slice_;
}

std::vector<RingSlice> HostWindow::list_slices() {
  const std::scoped_lock lock(mutex_);
  std::vector<RingSlice> slices;
  for (const RetainedSlice& slice : retained_) slices.push_back(slice.memory);
  return slices;
}

void HostWindow::set_remaining_sessions(std::vector<SessionAssignment> sessions) {
  const std::scoped_lock lock(mutex_);
  remaining_sessions_ = std::move(sessions);
}

std::optional<std::vector<SessionAssignment>> HostWindow::take_remaining_sessions() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(remaining_sessions_, std::nullopt);
}

bool HostWindow::is_full() {
  const std::scoped_lock lock(mutex_);
  return is_full_;
}

bool HostWindow::is_prefetch(SliceIndex index) {
  const std::scoped_lock lock(mutex_);
  return index > std::max(demand_.slices.low + kMinWindowSlices, demand_.slices.end);
}

bool HostWindow::has_matching_worker(SliceIndex index) {
  const std::scoped_lock lock(mutex_);
  return index >= demand_.indexed_low;
}

void HostWindow::set_demand(const PoolDemand& demand) {
  const std::scoped_lock lock(mutex_);
  const auto unfinished = find_retained_slice(demand.slices.low);
  if (unfinished != retained_.begin()) finished_ = std::prev(unfinished)->progress;
  if (demand.is_slowest_window && (finished_.end_time != reported_end_time_ || !demand_.is_slowest_window))
    report_progress(demand.slowest_strategy);
  if (demand_.slices != demand.slices || demand_.is_ready != demand.is_ready) demand_changed_.notify_all();
  demand_ = demand;
}

SliceDemand HostWindow::get_engine_demand() {
  const std::scoped_lock lock(mutex_);
  const SliceDemand slices = demand_.slices;
  if (slices.low == kNoSlice) return slices;
  // Once the books exist, they also need the slices that all workers skip.
  if (!has_ticks_) return has_books_ && next_slice_ < slices.low ? SliceDemand{next_slice_, next_slice_ + 1} : slices;
  const auto next_tick =
      std::ranges::upper_bound(retained_, slices.low, {}, [](const RetainedSlice& tick) { return tick.memory.index; });
  const auto [low, end] = next_tick == retained_.begin() ? tick_demand_ : std::prev(next_tick)->journal_slices;
  return {std::min(demand_.venue_slice, low), end};
}

SliceIndex HostWindow::wait_for_first_slice(SliceIndex window_base) {
  if (has_ticks_) {
    const RingHeader& header = ring_.get_header();
    const SliceIndex live_slice =
        std::max(header.first_live_slice.load(), find_journal_slice(header, context_.get_spec().wall.start_time - 1));
    std::unique_lock lock(mutex_);
    tick_demand_ = {live_slice, live_slice + 1};
    if (!header.is_clock_started) return live_slice;
    demand_changed_.wait(lock, [&] { return demand_.is_ready; });
    const SliceIndex first_slice = std::min(live_slice, demand_.recovery_slice);
    first_tick_index_ = std::max(live_slice, window_base) - first_slice;
    return first_slice;
  }
  // Workers release what their checkpoints cover before they ask for a slice.
  std::unique_lock lock(mutex_);
  while (demand_.slices.end <= demand_.slices.low && demand_.slices.low != kNoSlice) wait_for_demand(lock);
  next_slice_ = demand_.slices.low;
  has_books_ = true;
  return next_slice_;
}

SliceIndex HostWindow::wait_for_space(SliceIndex index) {
  const ClusterShape& shape = context_.get_spec().cluster;
  std::unique_lock lock(mutex_);
  const SliceIndex fitting_count = std::max<SliceIndex>(get_max_size() / (slice_size_ + 1), kMinWindowSlices);
  const SliceIndex window_size = has_ticks_ && index >= first_tick_index_
                                     ? kWindowTicks
                                     : std::min<SliceIndex>(shape.window_slices, fitting_count);
  for (;;) {
    const auto [low, end] = demand_.slices;
    for (; !retained_.empty() && retained_.front().memory.index < low; retained_.pop_front()) {
      finished_ = std::max(finished_, retained_.front().progress);
      tick_demand_ = retained_.front().journal_slices;
    }
    if (low == kNoSlice) return kNoSlice;
    const bool is_far_behind = !has_ticks_ && low > index && low - index > shape.checkpoint_slices;
    if (is_far_behind && end > low) {
      next_slice_ = low;
      return low;
    }
    if (!is_far_behind && index < std::max(low + window_size, end)) return index;
    wait_for_demand(lock);
  }
}

void HostWindow::wait_for_demand(std::unique_lock<std::mutex>& lock) {
  is_full_ = true;
  demand_changed_.wait(lock);
  is_full_ = false;
}

void HostWindow::publish_slice(RingSlice memory, const SliceManifest& manifest) {
  RetainedSlice slice{std::move(memory), {manifest.info.end_time, manifest.file_fraction, manifest.message_count}};
  if (has_ticks_) {
    slice.journal_slices = {find_journal_slice(ring_.get_header(), manifest.start_time - 1),
                            find_journal_slice(ring_.get_header(), manifest.info.end_time) + 1};
  }
  const std::scoped_lock lock(mutex_);
  if (demand_.slices.low == kNoSlice) return;  // Another window may have this index by now.
  ring_.publish_slice(index_, slice.memory, retained_.size());
  next_slice_ = slice.memory.index + 1;
  slice_size_ = slice.memory.size;
  retained_.push_back(std::move(slice));
}

void HostWindow::wake_workers() {
  if (const std::scoped_lock lock(mutex_); is_throttled_) return;
  get_slice_signal().notify_all();
}

std::deque<HostWindow::RetainedSlice>::iterator HostWindow::find_retained_slice(SliceIndex index) {
  return std::ranges::lower_bound(retained_, index, {}, [](const RetainedSlice& slice) { return slice.memory.index; });
}

void HostWindow::report_progress(std::string_view slowest_strategy) {
  const RingHeader& ring = ring_.get_header();
  reported_end_time_ = finished_.end_time;
  context_.update_status([&](NodeStatus& status) {
    status.slowest_strategy = slowest_strategy;
    if (finished_.end_time < status.tape_time) return;
    status.progress = std::max(status.progress, finished_.file_fraction);
    status.tape_time = finished_.end_time;
    status.message_count = finished_.message_count;
    if (!has_ticks_ || !ring.is_clock_started) return;
    const Duration length = std::max<Duration>(ring.catalog_end_time - ring.clock.origin, 1);
    status.clock_progress =
        std::clamp(static_cast<double>(status.tape_time - ring.clock.origin) / static_cast<double>(length), 0.0, 1.0);
  });
}

void HostWindow::end_throttling() {
  const std::scoped_lock lock(mutex_);
  is_throttled_ = false;
  demand_changed_.notify_all();
  get_slice_signal().notify_all();
}

void HostWindow::throttle_slice() {
  const std::ptrdiff_t worker_count = std::ssize(context_.get_node().sessions);
  const std::chrono::nanoseconds delay = kThrottledTimePerMessage * context_.get_spec().cluster.slice_messages;
  get_slice_signal().count_change();
  std::unique_lock lock(mutex_);
  for (std::ptrdiff_t index = 0; index < worker_count && is_throttled_; ++index) {
    get_slice_signal().wake_first_waiters(1);
    demand_changed_.wait_for(lock, delay / worker_count, [this] { return !is_throttled_; });
  }
}

}  // namespace lomond
