#include "runtime/feed_cursor.h"

#include <map>
#include <utility>

#include "book/event_rules.h"
#include "book/partition_normalizer.h"
#include "runtime/halt_error.h"

namespace lomond {

FeedCursor::FeedCursor(const StrategyConfig& strategy, SliceSource& source, TapeKey next_key, const RuleVersions& rules)
    : start_time_(strategy.start_time),
      selection_(strategy.symbols),
      listing_filter_(selection_),
      next_key_(next_key),
      has_normalization_v1_(rules.normalization == 1) {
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
  if (std::exchange(is_snapshot_needed_, false)) return load_snapshot();
  next_key_ = std::max(next_key_, static_cast<TapeKey>(next_slice_time_) << 16);
  snapshot_events_ = {};
  needed_slice_ = next_slice_;
  release_slices();
  const SliceView& slice = source_->get_slice(next_slice_);
  ++next_slice_;
  select_listings(slice.listings);
  std::vector<std::span<const MarketEvent>> streams;
  for (const Listing& instrument : instruments_) {
    streams.push_back(get_instrument_events(slice.partitions[get_partition(instrument.locate)], instrument.locate));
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
  std::erase_if(snapshot_events_, [this](const MarketEvent& event) {
    return has_normalization_v1_ && convert_to_normalization_v1(event).type == MarketEventType::kOther;
  });
  if (!snapshot_events_.empty()) last_snapshot_key_ = snapshot_events_.back().key;
  merge_streams({snapshot_events_});
  next_slice_time_ = start_time_ + 1;
}

void FeedCursor::select_listings(std::span<const Listing> listings) {
  for (const Listing& listing : listing_filter_.select_listings(listings).subspan(instruments_.size() - 1)) {
    instruments_.insert(std::ranges::upper_bound(instruments_, listing.locate, {}, &Listing::locate), listing);
  }
}

void FeedCursor::merge_streams(std::vector<std::span<const MarketEvent>> streams) {
  converted_streams_.clear();
  for (auto& events : streams) {
    if (has_normalization_v1_ && !std::ranges::equal(events, events, {}, convert_to_normalization_v1)) {
      std::vector<MarketEvent>& converted = converted_streams_.emplace_back(events.size());
      std::ranges::transform(events, converted.begin(), convert_to_normalization_v1);
      events = converted;
    }
    if (events.empty() || events.front().key >= next_key_) continue;
    events = {std::ranges::lower_bound(events, next_key_, {}, &MarketEvent::key), events.end()};
  }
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
