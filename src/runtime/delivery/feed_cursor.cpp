#include "runtime/delivery/feed_cursor.h"

#include <map>
#include <utility>

#include "base/planted_bug.h"
#include "book/partition_normalizer.h"
#include "runtime/stream/halt_error.h"

namespace lomond {

FeedCursor::FeedCursor(const StrategyConfig& strategy, SliceSource& source, TapeKey next_key)
    : start_time_(strategy.start_time), selection_(strategy.symbols), listing_filter_(selection_), next_key_(next_key) {
  switch_source(source);
}

void FeedCursor::switch_source(SliceSource& source) {
  source_ = &source;
  merger_.reset_streams({});
  is_snapshot_needed_ = start_time_ > 0 && next_key_ <= get_last_key_at(start_time_);
  next_slice_time_ = get_key_time(next_key_);
  // Messages with the timestamp of next_key_ can precede the slice to which that venue time belongs.
  next_slice_ = needed_slice_ = source.find_slice(is_snapshot_needed_ ? start_time_ : next_slice_time_ - 1);
  release_slices();
}

void FeedCursor::load_next_slice() {
  if (std::exchange(is_snapshot_needed_, false)) return source_->change_snapshot_memory([this] { load_snapshot(); });
  next_key_ = std::max(next_key_, static_cast<TapeKey>(next_slice_time_) << 16);
  if (is_in_snapshot()) {
    source_->change_snapshot_memory([this] {
      snapshot_events_ = std::vector<MarketEvent>();
      snapshot_keys_ = std::vector<TapeKey>();
    });
  }
  needed_slice_ = next_slice_;
  release_slices();
  const SliceView& slice = source_->get_slice(next_slice_);
  ++next_slice_;
  select_listings(slice.listings);
  std::vector<EventStream> streams;
  streams.reserve(instruments_.size());
  for (const Listing& instrument : instruments_) {
    streams.push_back(get_event_stream(slice.partitions[get_partition(instrument.locate)], instrument.locate));
  }
  merge_streams(std::move(streams));
  next_slice_time_ = slice.info.is_last ? kNever : slice.info.end_time;
}

void FeedCursor::throw_key_order_error(TapeKey key) const {
  throw HaltError(HaltCause::kFeedOrder, "the feed is repeated or reordered: key={} follows key={}", key,
                  next_key_ - 1);
}

void FeedCursor::load_snapshot() {
  select_listings(source_->get_slice(next_slice_).listings);
  std::map<PartitionId, std::vector<Locate>> locates_by_partition;
  for (const Listing& instrument : instruments_) {
    locates_by_partition[get_partition(instrument.locate)].push_back(instrument.locate);
  }
  snapshot_events_.clear();
  ImageBuffer image;
  for (const auto& [partition, locates] : locates_by_partition) {
    PartitionNormalizer(selection_, false).normalize_chunk(source_->fetch_snapshot(partition, start_time_), image);
    for (const Locate locate : locates) {
      const auto events = get_instrument_events(image.get_bytes(), locate);
      snapshot_events_.insert(snapshot_events_.end(), events.begin(), events.end());
    }
  }
  std::ranges::sort(snapshot_events_, {}, &MarketEvent::key);
  snapshot_keys_.resize(snapshot_events_.size());
  std::ranges::transform(snapshot_events_, snapshot_keys_.begin(), &MarketEvent::key);
  merge_streams({{snapshot_keys_, snapshot_events_.data()}});
  next_slice_time_ = start_time_ + 1;
}

void FeedCursor::select_listings(std::span<const Listing> listings) {
  for (const Listing& listing : listing_filter_.select_listings(listings).subspan(instruments_.size() - 1)) {
    instruments_.insert(std::ranges::upper_bound(instruments_, listing.locate, {}, &Listing::locate), listing);
  }
}

void FeedCursor::merge_streams(std::vector<EventStream> streams) {
  std::erase_if(streams, [](const EventStream& stream) { return stream.keys.empty(); });
  for (auto& [keys, events, ranks] : streams) {
    if (keys.front() >= next_key_) continue;
    const std::size_t skipped_count = std::ranges::lower_bound(keys, next_key_) - keys.begin();
    keys = keys.subspan(skipped_count);
    events += skipped_count;
    if (ranks != nullptr) ranks += skipped_count;
  }
  if (is_bug_planted("repeat_feed_event") && streams.size() == 1)
    streams.push_back({streams[0].keys, streams[0].events});
  merger_.reset_streams(streams);
}

void FeedCursor::retain_slices(SliceIndex index) {
  retained_slice_ = index;
  release_slices();
}

void FeedCursor::release_slices() { source_->release_slices(std::min(needed_slice_, retained_slice_)); }

Symbol FeedCursor::get_symbol(Locate locate) const {
  const auto instrument = std::ranges::lower_bound(instruments_, locate, {}, &Listing::locate);
  return instrument != instruments_.end() && instrument->locate == locate ? instrument->symbol : Symbol();
}

}  // namespace lomond
