// One exchange that the venue runs ahead of its session, on predicted orders. The session's own exchanges are then
// answered from its reports, without matching.
#pragma once

#include "adapters/session/venue_link.h"

namespace lomond {

class PredictedExchange {
 public:
  // The request's prediction must end within the slice at which the venue stands.
  explicit PredictedExchange(const ExchangeRequest& request);

  // Starts matching the request's orders and the predicted ones.
  void begin_matching(SessionVenue& venue) const;
  // Requires that `venue` has finished that exchange.
  MatchedPrediction read_result(const SessionVenue& venue) const;
  bool has_result() const { return result_.has_value(); }
  // Throws Error if `result` does not fit the orders.
  void set_result(MatchedPrediction result);

  bool covers_time(Timestamp time) const { return time < end_time_; }
  // Returns the orders that follow the predicted ones. Throws Error if the request contradicts the prediction.
  std::span<const TimedOrder> confirm_request(const ExchangeRequest& request);
  // Releases the reports up to reply.watermark that depend only on confirmed orders. These two require has_result.
  void write_reply(ExchangeReply& reply);
  std::span<const Report> get_released_reports() const { return std::span(result_->reports).first(released_count_); }

 private:
  std::vector<TimedOrder> orders_;
  Timestamp end_time_;
  ForecastLimits forecast_limits_;
  std::size_t confirmed_count_;
  std::size_t released_count_ = 0;
  std::optional<MatchedPrediction> result_;
};

}  // namespace lomond
