#include "adapters/ring/ring_source.h"

#include <sys/eventfd.h>

#include "base/codec.h"
#include "base/counters.h"
#include "base/profiling/activity_timer.h"
#include "book/image_format.h"
#include "book/partition_normalizer.h"
#include "feed/storage/chunk_source.h"
#include "io/event_loop.h"
#include "runtime/stream/halt_error.h"

namespace lomond {

SliceIndex find_journal_slice(const RingHeader& ring, Timestamp time, const std::function<void(SliceIndex)>& on_bound) {
  for (SliceIndex index = 0;;) {
    ring.catalog_signal.wait_until([&] { return ring.catalog_size > index; });
    const auto end_times = std::span(ring.end_times).first(ring.catalog_size);
    index = std::ranges::upper_bound(end_times, time) - end_times.begin();
    if (index < end_times.size()) return index;
    if (on_bound) on_bound(index);
  }
}

RingSource::RingSource(const RingHeader& ring, WorkerPage& page, int host_wakeup, SliceSource& journal_slices,
                       Options options)
    : ring_(ring),
      page_(page),
      host_wakeup_(host_wakeup),
      journal_slices_(journal_slices),
      options_(std::move(options)),
      low_(options_.is_predictor ? page.predictor_low : page.low),
      end_(options_.is_predictor ? page.predictor_end : page.end),
      listing_filter_(options_.selection),
      first_ring_slice_(low_),
      first_live_slice_(std::max<SliceIndex>(ring.first_live_slice, options_.has_ticks ? page.venue_slice : low_)),
      polled_end_(low_) {}

const SliceView& RingSource::get_slice(SliceIndex index) {
  if (index < first_ring_slice_) return journal_slices_.get_slice(index);
  if (const auto view = views_.find(index); view != views_.end()) return view->second;
  const SliceDescriptor& descriptor = wait_for_slice(index);
  const auto listings = std::span(ring_.listings).first(descriptor.listing_count);
  check_failures(descriptor, listings);
  SliceView& view = views_[index];
  view.info = descriptor.info;
  view.listings = listings;
  view.has_book_index = descriptor.has_book_index;
  std::ranges::transform(descriptor.images, view.partitions.begin(),
                         [this](Extent extent) { return get_bytes(extent); });
  return view;
}

const SliceView& RingSource::get_indexed_slice(SliceIndex index) {
  const SliceView& view = get_slice(index);
  if (view.has_book_index) return view;
  ++get_counter("slices_indexed_privately");
  return journal_slices_.get_slice(index);
}

void RingSource::release_slices(SliceIndex index) {
  if (!options_.has_ticks) journal_slices_.release_slices(index);
  views_.erase(views_.begin(), views_.lower_bound(index));
  if (index <= low_) return;
  low_ = index;
  if (!options_.has_ticks) wake_host();
}

SliceIndex RingSource::find_slice(Timestamp time) {
  if (!options_.has_ticks) return find_journal_slice(ring_, time, [this](SliceIndex bound) { release_slices(bound); });
  if (!ring_.is_clock_started) return low_;
  if (!page_.is_ready) {
    page_.recovery_slice = find_journal_slice(ring_, time);
    page_.is_ready = true;
  }
  for (;; release_slices(low_ + 1)) {
    const SliceInfo& info = wait_for_slice(low_).info;
    if (time < info.end_time || info.is_last) return info.index;
  }
}

Bytes RingSource::fetch_snapshot(PartitionId partition, Timestamp time) {
  const SliceIndex index = find_journal_slice(ring_, time);
  if (options_.fetch_live_snapshots && index >= first_live_slice_) return take_live_snapshot(partition, time);
  if (!options_.has_ticks && views_.contains(index)) {
    const ByteSpan image = views_[index].partitions[partition];
    if (!image.empty() && get_image_header(image).has_book_index != 0) return write_snapshot_at(image, time);
  }
  return journal_slices_.fetch_snapshot(partition, time);
}

// A session asks for its partitions in ascending order. They are fetched together, so that the engines work at once.
Bytes RingSource::take_live_snapshot(PartitionId partition, Timestamp time) {
  if (!live_snapshots_.contains({time, partition})) {
    PartitionSet partitions = PartitionSet().set(partition);
    const std::span<const Listing> listings =
        views_.empty() ? std::span<const Listing>() : views_.begin()->second.listings;
    ListingFilter filter(options_.selection);
    for (const Listing& listing : filter.select_listings(listings)) {
      if (get_partition(listing.locate) > partition) partitions.set(get_partition(listing.locate));
    }
    ChunkArray snapshots = options_.fetch_live_snapshots(partitions, time);
    for (PartitionId fetched = partition; fetched < kPartitionCount; ++fetched) {
      if (partitions[fetched]) live_snapshots_[{time, fetched}] = std::move(snapshots[fetched]);
    }
  }
  return std::move(live_snapshots_.extract({time, partition}).mapped());
}

void RingSource::retain_venue_slices(SliceIndex index) {
  page_.venue_slice = std::max<SliceIndex>(page_.venue_slice, index);
  wake_host();
}

TapeClock RingSource::wait_for_clock() {
  // The sequencer's load would become part of the recorded delays, so the clock starts after its last slice.
  if (!ring_.is_clock_started) find_journal_slice(ring_, kNever - 1);
  page_.is_ready = true;
  wake_host();
  ring_.catalog_signal.wait_until([&] { return ring_.is_clock_started.load(); });
  return ring_.clock;
}

Timestamp RingSource::poll_feed_end_time(Duration timeout) {
  const RingWindow& window = ring_.windows[kMainWindow];
  const auto has_new_tick = [&] { return window.published_end > polled_end_; };
  if (timeout > 0 ? window.slice_signal.wait_for(timeout, has_new_tick) : has_new_tick()) {
    polled_end_ = window.published_end;
    const SliceInfo& info = wait_for_slice(polled_end_ - 1).info;
    feed_end_time_ = info.is_last ? kNever : info.end_time;
  }
  return feed_end_time_;
}

ByteSpan RingSource::get_bytes(Extent extent) const {
  return {reinterpret_cast<const std::uint8_t*>(&ring_) + extent.offset, extent.size};
}

const SliceDescriptor& RingSource::wait_for_slice(SliceIndex index) {
  LOMOND_CHECK(index >= low_, "slice index={} is below the released index={}", index, low_.load());
  if (options_.is_predictor) end_ = index + 1;
  for (;;) {
    const std::uint32_t move_count = page_.move_count;
    const auto has_moved = [&] { return page_.move_count != move_count; };
    const RingWindow& window = ring_.windows[page_.window_index];
    if (window.published_end <= index) {
      const ScopedActivity activity(Activity::kFeed);
      end_ = index + 1;
      if (!options_.has_ticks) wake_host();
      window.slice_signal.wait_until([&] { return window.published_end > index || has_moved(); });
    }
    // The host keeps only the slices that a window had published when the worker left it.
    const Extent descriptor = window.descriptors[index % kMaxRetainedSlices];
    if (!has_moved()) return *reinterpret_cast<const SliceDescriptor*>(get_bytes(descriptor).data());
  }
}

void RingSource::check_failures(const SliceDescriptor& descriptor, std::span<const Listing> listings) {
  for (const auto& failure : decode_value<std::vector<PartitionFailure>>(get_bytes(descriptor.failures))) {
    const auto is_affected = [&](const Listing& listing) { return get_partition(listing.locate) == failure.partition; };
    if (failure.partition == 0 || std::ranges::any_of(listing_filter_.select_listings(listings), is_affected)) {
      throw HaltError(HaltCause::kAdapter, "{}", failure.message);
    }
  }
}

void RingSource::wake_host() const { eventfd_write(host_wakeup_, 1); }

}  // namespace lomond
