// A live worker's local venue, while it is worth its book index or other sessions need that anyway.
#pragma once

#include <functional>

#include "adapters/session/local_venue.h"
#include "runtime/delivery/listing_filter.h"

namespace lomond {

// The local venue lets each exchange with the gateway overlap a commit, which saves about 50 us. The index that it
// needs costs the host about 60 ns for each message. See journal/decisions/feed-cost.md.
class OptionalLocalVenue final : public VenueLink {
 public:
  static constexpr std::uint64_t kMaxMessagesPerExchange = 2'000;
  // Of market hours, since a strategy may start to trade only then.
  static constexpr std::uint64_t kMinSliceCount = 8;

  // Calls waive_index once the session's instruments have had too many messages per exchange.
  OptionalLocalVenue(const SessionConfig& config, SliceSource& slices, std::function<void()> waive_index)
      : venue_(config, slices),
        slices_(slices),
        filter_(config.strategy.symbols),
        waive_index_(std::move(waive_index)) {}

  // After waive_index, it uses the index while the host builds that for other sessions. Returns nullptr at the first
  // slice without one. No call may follow.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    if (!has_waived_index_ && slice_count_ >= kMinSliceCount &&
        message_count_ > kMaxMessagesPerExchange * exchange_count_) {
      has_waived_index_ = true;
      waive_index_();
    }
    if (has_waived_index_ && !are_slices_indexed(request)) return nullptr;
    const ExchangeReply* reply = venue_.exchange_orders(request);
    if (std::exchange(slice_index_, reply->slice_index) != reply->slice_index && !has_waived_index_) count_messages();
    exchange_count_ += slice_count_ == 0 ? 0 : 1;
    return reply;
  }

 private:
  bool are_slices_indexed(const ExchangeRequest& request) {
    for (SliceIndex index = request.checkpoint != nullptr ? request.checkpoint->slice_index : slice_index_;; ++index) {
      const SliceView& slice = slices_.get_slice(index);
      if (!slice.has_book_index) return false;
      if (slice.info.is_last || request.watermark < slice.info.end_time) return true;
    }
  }

  void count_messages() {
    const SliceView& slice = slices_.get_slice(slice_index_);
    if (slice.info.market_open_key == kMaxTapeKey) return;
    ++slice_count_;
    for (const Listing& listing : filter_.select_listings(slice.listings))
      message_count_ += get_instrument_events(slice.partitions[get_partition(listing.locate)], listing.locate).size();
  }

  LocalVenue venue_;
  SliceSource& slices_;
  ListingFilter filter_;
  const std::function<void()> waive_index_;
  bool has_waived_index_ = false;
  SliceIndex slice_index_ = 0;
  std::uint64_t slice_count_ = 0;
  std::uint64_t message_count_ = 0;
  std::uint64_t exchange_count_ = 0;
};

}  // namespace lomond
