// Saves the round trip of each step that follows a prediction. The gateway has matched the predicted orders and sent
// their reports. They are released here as the session repeats those orders, by the gateway's own rule. The session's
// orders travel in the first request beyond the prediction, whose reply must repeat the released reports.
#pragma once

#include "adapters/session/predicted_exchange.h"

namespace lomond {

class BatchingVenue final : public VenueLink {
 public:
  explicit BatchingVenue(VenueLink& gateway) : gateway_(gateway) {}

  void start_exchange(const ExchangeRequest& request) override;
  // Throws HaltError if the gateway contradicts a released report.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override;

 private:
  bool is_predicted(const ExchangeRequest& request) const {
    return prediction_ && request.checkpoint == nullptr && prediction_->covers_time(request.watermark);
  }
  const ExchangeReply* answer_request(const ExchangeRequest& request);
  // Returns `request` with the deferred orders before its own. Call it once for each request.
  ExchangeRequest extend_request(const ExchangeRequest& request);
  void begin_prediction(const ExchangeRequest& request, const ExchangeReply& reply);
  const ExchangeReply* end_prediction(const ExchangeReply& reply);

  VenueLink& gateway_;
  std::optional<ExchangeRequest> started_request_;
  std::optional<PredictedExchange> prediction_;
  std::vector<TimedOrder> deferred_orders_;
  std::size_t received_count_ = 0;  // The prediction's reports that its first reply has released.
  ExchangeReply reply_;
};

}  // namespace lomond
