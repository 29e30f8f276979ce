#include "cluster/host/host_window.h"

#include "adapters/ring/ring_source.h"

namespace lomond {
namespace {

constexpr SliceIndex kWindowTicks = 4096;
// On the wall clock, the load of `sim` and `replay` would become part of the delays that `live` records. So while it
// runs, they are limited to three times the mean message rate of a real day.
constexpr std::chrono::microseconds kThrottledTimePerMessage(10);

}  // namespace

HostWindow::HostWindow(NodeContext& context, RingWriter& ring, bool has_ticks)
    : context_(context),
      ring_(ring),
      has_ticks_(has_ticks),
      is_throttled_(context.get_clock_policy().is_throttled(context.get_node().path)) {}

void HostWindow::set_demand(const PoolDemand& demand) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(demand_, demand).slices != demand.slices) demand_changed_.notify_all();
}

SliceDemand HostWindow::convert_tick_demand(const PoolDemand& demand) {
  const std::scoped_lock lock(mutex_);
  const auto next_tick = std::ranges::upper_bound(retained_, demand.slices.low, {},
                                                  [](const RetainedSlice& tick) { return tick.info.index; });
  const auto [low, end] = next_tick == retained_.begin() ? tick_demand_ : std::prev(next_tick)->journal_slices;
  return {std::min(demand.venue_slice, low), end};
}

SliceIndex HostWindow::wait_for_first_slice() {
  if (has_ticks_) {
    const RingHeader& header = ring_.get_header();
    const SliceIndex index =
        std::max(header.first_live_slice, find_journal_slice(header, context_.get_spec().wall.start_time - 1));
    const std::scoped_lock lock(mutex_);
    tick_demand_ = {index, index + 1};
    return index;
  }
  // Workers release what their checkpoints cover before they ask for a slice.
  std::unique_lock lock(mutex_);
  demand_changed_.wait(lock, [&] { return demand_.slices.end > demand_.slices.low || demand_.slices.low == kNoSlice; });
  return demand_.slices.low;
}

bool HostWindow::wait_for_space(SliceIndex index) {
  const SliceIndex window_size = has_ticks_ ? kWindowTicks : context_.get_spec().cluster.window_slices;
  for (std::unique_lock lock(mutex_);; demand_changed_.wait(lock)) {
    const auto [low, end] = demand_.slices;
    for (; !retained_.empty() && retained_.front().info.index < low; retained_.pop_front())
      release_slice(retained_.front());
    if (low == kNoSlice) return false;
    if (index < std::max(low + window_size, end)) return true;
  }
}

void HostWindow::retain_slice(const SliceManifest& manifest) {
  RetainedSlice slice{manifest.info, manifest.file_fraction, manifest.message_count};
  if (has_ticks_) {
    slice.journal_slices = {find_journal_slice(ring_.get_header(), manifest.start_time - 1),
                            find_journal_slice(ring_.get_header(), manifest.info.end_time) + 1};
  }
  const std::scoped_lock lock(mutex_);
  retained_.push_back(slice);
}

void HostWindow::release_slice(const RetainedSlice& slice) {
  ring_.release_oldest_slice();
  tick_demand_ = slice.journal_slices;
  context_.update_status([&](NodeStatus& status) {
    status.progress = std::max(status.progress, slice.progress);
    status.tape_time = slice.info.end_time;
    status.message_count = slice.message_count;
    status.slowest_strategy = demand_.slowest_strategy;
  });
}

void HostWindow::end_throttling() {
  const std::scoped_lock lock(mutex_);
  is_throttled_ = false;
  demand_changed_.notify_all();
}

void HostWindow::throttle_slice() {
  std::unique_lock lock(mutex_);
  demand_changed_.wait_for(lock, kThrottledTimePerMessage * context_.get_spec().cluster.slice_messages,
                           [this] { return !is_throttled_; });
}

}  // namespace lomond
