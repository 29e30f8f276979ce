// The venue's side of the order loop for one session. The gateway and the `sim` path differ only in where slices
// come from and where match requests run.
#pragma once

#include "adapters/session/client_tokens.h"
#include "adapters/session/predicted_exchange.h"
#include "runtime/delivery/listing_filter.h"
#include "venue/session_venue.h"

namespace lomond {

class VenueExchange {
 public:
  // A session may trade only the symbols that it receives.
  explicit VenueExchange(const SessionConfig& config)
      : limits_(config.limits),
        account_{config.strategy.starting_positions, is_outside_client(config)},
        listing_filter_(config.strategy.symbols) {}

  void begin_exchange(const ExchangeRequest& request);
  SessionVenue& get_venue() { return *venue_; }
  // Returns the listings that the session may trade.
  std::span<const Listing> provide_slice(const SliceInfo& info, std::span<const Listing> listings) {
    listings = listing_filter_.select_listings(listings);
    venue_->provide_slice(info, listings);
    return listings;
  }
  // Matches in this process. `slices` must have the book index.
  void complete_exchange(SliceSource& slices) {
    venue_->complete_exchange(slices, [this](auto listings) { return listing_filter_.select_listings(listings); });
  }
  // Requires that the venue has reached Step::kDone.
  const ExchangeReply& finish_exchange();

 private:
  VenueLimits limits_;
  SessionAccount account_;
  ListingFilter listing_filter_;
  std::optional<SessionVenue> venue_;
  std::optional<PredictedExchange> predicted_exchange_;  // While it is present, venue_ is ahead of the session.
  ExchangeReply reply_;
  std::size_t state_size_ = 0;     // Of the last checkpoint.
  std::size_t message_count_ = 0;  // Orders and reports since then.
};

}  // namespace lomond
