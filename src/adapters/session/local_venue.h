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

}  // namespace lomond
