// The order loop's view of the venue: a function call on `sim`, a SoupBinTCP session on `live`.
#pragma once

#include "runtime/stream/session_entries.h"
#include "venue/session_venue.h"

namespace lomond {

struct ExchangeRequest {
  // If set, the venue first returns to this state. An empty state starts a session at its watermark.
  const VenueCheckpoint* checkpoint = nullptr;
  // On the wall clock, the venue stamps orders whose arrival_time is kNever.
  std::span<const TimedOrder> orders;
  // No later order arrives before this time. On the wall clock, the venue raises it to the current time.
  Timestamp watermark = 0;
  ForecastLimits forecast_limits;
  // If prediction_end_time is later than the watermark, the venue matches ahead to it. Later requests must then bring
  // exactly predicted_orders before that time, or carry a checkpoint.
  std::span<const TimedOrder> predicted_orders;
  Timestamp prediction_end_time = 0;

  bool has_prediction() const { return prediction_end_time > std::max<Timestamp>(watermark, 0); }
};

// The result of a request's own and predicted orders, up to the prediction's end.
struct MatchedPrediction {
  std::vector<Report> reports;
  // For each of those orders, and then for the end: how many reports precede it, and so do not depend on it.
  std::vector<std::uint64_t> preceding_counts;
  Timestamp next_report_time = 0;
};

struct ExchangeReply {
  std::vector<Report> reports;  // All up to `watermark`.
  Timestamp watermark = 0;      // On the wall clock, also the arrival time of unstamped orders.
  Timestamp next_report_time = 0;
  SliceIndex slice_index = 0;
  Bytes state;  // Present if a checkpoint is due: in each new slice, and after many orders and reports.
  ReportForecast forecast;
  std::optional<MatchedPrediction> prediction;  // For a request that has one. Its reports start with `reports`.

  // Those that follow `reports` if the prediction holds.
  std::span<const Report> get_predicted_reports() const {
    if (!prediction) return {};
    return std::span(prediction->reports).subspan(std::min(reports.size(), prediction->reports.size()));
  }
};

class VenueLink {
 public:
  virtual ~VenueLink() = default;

  // May send the request without waiting. exchange_orders must follow, with the same request.
  virtual void start_exchange(const ExchangeRequest& /*request*/) {}
  // Blocks for the reply, which is valid until the next call. Returns nullptr if the venue has lost the session;
  // the next request must then carry a checkpoint, as must the first.
  virtual const ExchangeReply* exchange_orders(const ExchangeRequest& request) = 0;
};

}  // namespace lomond
