// The venue of the `sim` path: the gateway's and engines' logic, called in process.
#pragma once

#include "adapters/session/venue_exchange.h"

namespace lomond {

class LocalVenue final : public VenueLink {
 public:
  // `slices` must have the book index.
  LocalVenue(const SessionConfig& config, SliceSource& slices) : exchange_(config), slices_(slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    exchange_.begin_exchange(request);
    exchange_.complete_exchange(slices_);
    return &exchange_.finish_exchange();
  }

 private:
  VenueExchange exchange_;
  SliceSource& slices_;
};

// Replaces the gateway for a secondary instance of a `live` session, which expects it to reply as the local venue does.
class EchoedVenue final : public VenueLink {
 public:
  EchoedVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  // Each request comes twice: for the local venue, and then for the gateway.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    if (reply_ != nullptr) return std::exchange(reply_, nullptr);
    return reply_ = venue_.exchange_orders(request);
  }

 private:
  LocalVenue venue_;
  const ExchangeReply* reply_ = nullptr;
};

}  // namespace lomond
