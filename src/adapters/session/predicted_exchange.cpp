#include "adapters/session/predicted_exchange.h"

#include <algorithm>

#include "base/error.h"

namespace lomond {

PredictedExchange::PredictedExchange(const ExchangeRequest& request)
    : orders_(request.orders.begin(), request.orders.end()),
      end_time_(request.prediction_end_time),
      forecast_limits_(request.forecast_limits),
      confirmed_count_(orders_.size()) {
  orders_.insert(orders_.end(), request.predicted_orders.begin(), request.predicted_orders.end());
}

void PredictedExchange::begin_matching(SessionVenue& venue) const {
  venue.set_forecast_limits({});
  venue.begin_exchange(orders_, end_time_ - 1);
}

MatchedPrediction PredictedExchange::read_result(const SessionVenue& venue) const {
  MatchedPrediction result{{venue.get_reports().begin(), venue.get_reports().end()}, {}, venue.get_next_report_time()};
  for (std::size_t index = 0; index <= orders_.size(); ++index)
    result.preceding_counts.push_back(venue.count_reports_before(index));
  return result;
}

void PredictedExchange::set_result(MatchedPrediction result) {
  const std::vector<std::uint64_t>& counts = result.preceding_counts;
  if (counts.size() != orders_.size() + 1 || !std::ranges::is_sorted(counts) ||
      counts.back() != result.reports.size()) {
    throw Error("the venue's {} report counts do not fit a prediction with {} orders and {} reports", counts.size(),
                orders_.size(), result.reports.size());
  }
  result_ = std::move(result);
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
  forecast_limits_ = request.forecast_limits;
  return {order, request.orders.end()};
}

void PredictedExchange::write_reply(ExchangeReply& reply) {
  // These reports and this time hold whether or not the next predicted order arrives.
  const std::span reports = std::span(result_->reports).first(result_->preceding_counts[confirmed_count_]);
  const Timestamp end_time =
      confirmed_count_ < orders_.size() ? orders_[confirmed_count_].arrival_time + 1 : result_->next_report_time;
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
      get_report_time(copy_reports(std::max<Duration>(forecast_limits_.duration, 0), reply.forecast.reports));
}

}  // namespace lomond
