// One exchange that the venue runs ahead of its session, on predicted orders. The session's own exchanges are then
// answered from its reports, without matching.
#pragma once

#include "adapters/session/venue_link.h"

namespace lomond {

class PredictedExchange {
 public:
  // Begins the exchange on `venue`. The request's prediction must end within the slice at which the venue stands.
  PredictedExchange(SessionVenue& venue, const ExchangeRequest& request);

  bool covers_time(Timestamp time) const { return time < end_time_; }
  // Returns the orders that follow the predicted ones. Throws Error if the request contradicts the prediction.
  std::span<const TimedOrder> confirm_request(const ExchangeRequest& request);
  // Releases the reports up to reply.watermark that depend only on confirmed orders. Requires that `venue` has finished
  // the exchange.
  void write_reply(const SessionVenue& venue, ExchangeReply& reply);

 private:
  std::vector<TimedOrder> orders_;
  Timestamp end_time_;
  Duration forecast_duration_;
  std::size_t confirmed_count_;
  std::size_t released_count_ = 0;
  bool is_first_request_ = true;
};

}  // namespace lomond
