// A live worker's local venue, while it is worth its book index.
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

  // Calls on_end when it needs no further slice.
  OptionalLocalVenue(const SessionConfig& config, SliceSource& slices, std::function<void()> on_end)
      : venue_(config, slices), slices_(slices), filter_(config.strategy.symbols), on_end_(std::move(on_end)) {}

  // Returns nullptr once the session's instruments have had too many messages per exchange. No call may follow.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    if (slice_count_ >= kMinSliceCount && message_count_ > kMaxMessagesPerExchange * exchange_count_) {
      on_end_();
      return nullptr;
    }
    const ExchangeReply* reply = venue_.exchange_orders(request);
    if (std::exchange(slice_index_, reply->slice_index) != reply->slice_index) count_messages();
    exchange_count_ += slice_count_ == 0 ? 0 : 1;
    return reply;
  }

 private:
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
  const std::function<void()> on_end_;
  SliceIndex slice_index_ = 0;
  std::uint64_t slice_count_ = 0;
  std::uint64_t message_count_ = 0;
  std::uint64_t exchange_count_ = 0;
};

}  // namespace lomond
