// The venue of the `sim` path: the gateway's and engines' logic, called in process.
#pragma once

#include "adapters/venue_exchange.h"

namespace lomond {

class LocalVenue final : public VenueLink {
 public:
  // `slices` must have the book index.
  LocalVenue(const SessionConfig& config, SliceSource& slices) : exchange_(config), slices_(slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override;

 private:
  VenueExchange exchange_;
  SliceSource& slices_;
};

}  // namespace lomond
