#include "adapters/session/predicted_exchange.h"

#include "base/error.h"

namespace lomond {

PredictedExchange::PredictedExchange(SessionVenue& venue, const ExchangeRequest& request)
    : orders_(request.orders.begin(), request.orders.end()),
      end_time_(request.prediction_end_time),
      forecast_duration_(request.forecast_duration),
      confirmed_count_(orders_.size()) {
  orders_.insert(orders_.end(), request.predicted_orders.begin(), request.predicted_orders.end());
  venue.set_forecast_duration(0);
  venue.begin_exchange(orders_, end_time_ - 1);
}

std::span<const TimedOrder> PredictedExchange::confirm_request(const ExchangeRequest& request) {
  const std::span remaining_orders = std::span(orders_).subspan(confirmed_count_);
  const auto [order, predicted_order] = std::ranges::mismatch(request.orders, remaining_orders);
  confirmed_count_ += order - request.orders.begin();
  const bool has_other_order = order != request.orders.end();
  const bool is_contradicted = predicted_order == remaining_orders.end()
                                   ? has_other_order && covers_time(std::min(order->arrival_time, request.watermark))
                                   : has_other_order || predicted_order->arrival_time < request.watermark;
  if (is_contradicted) {
    throw Error("the request with watermark={} contradicts order {} of the prediction", request.watermark,
                confirmed_count_);
  }
  forecast_duration_ = request.forecast_duration;
  is_first_request_ = false;
  return {order, request.orders.end()};
}

void PredictedExchange::write_reply(const SessionVenue& venue, ExchangeReply& reply) {
  // These reports and this time hold whether or not the next predicted order arrives.
  const std::span reports = venue.get_reports().first(venue.count_reports_before(confirmed_count_));
  const Timestamp end_time =
      confirmed_count_ < orders_.size() ? orders_[confirmed_count_].arrival_time + 1 : venue.get_next_report_time();
  const auto get_report_time = [&](std::size_t index) {
    return index < reports.size() ? reports[index].timestamp : end_time;
  };
  // Returns the index of the first report that is more than `duration` after the watermark.
  const auto copy_reports = [&](Duration duration, std::vector<Report>& output) {
    output.clear();
    for (const Report& report : reports.subspan(released_count_)) {
      if (report.timestamp - duration > reply.watermark) break;
      output.push_back(report);
    }
    return released_count_ + output.size();
  };
  released_count_ = copy_reports(0, reply.reports);
  reply.next_report_time = get_report_time(released_count_);
  reply.forecast.end_time =
      get_report_time(copy_reports(std::max<Duration>(forecast_duration_, 0), reply.forecast.reports));
  if (is_first_request_) reply.predicted_reports = venue.get_reports().subspan(released_count_);
}

}  // namespace lomond
