#include "adapters/session/batching_venue.h"

#include <algorithm>
#include <utility>

#include "runtime/stream/halt_error.h"

namespace lomond {

void BatchingVenue::start_exchange(const ExchangeRequest& request) {
  if (!is_predicted(request)) gateway_.start_exchange(started_request_.emplace(extend_request(request)));
}

const ExchangeReply* BatchingVenue::exchange_orders(const ExchangeRequest& request) {
  if (is_predicted(request)) return answer_request(request);
  const ExchangeReply* reply = gateway_.exchange_orders(started_request_ ? *started_request_ : extend_request(request));
  started_request_.reset();
  if (reply == nullptr) return nullptr;
  if (prediction_) return end_prediction(*reply);
  if (request.has_prediction()) begin_prediction(request, *reply);
  return reply;
}

const ExchangeReply* BatchingVenue::answer_request(const ExchangeRequest& request) {
  prediction_->confirm_request(request);
  deferred_orders_.insert(deferred_orders_.end(), request.orders.begin(), request.orders.end());
  reply_.watermark = request.watermark;
  prediction_->write_reply(reply_);
  return &reply_;
}

ExchangeRequest BatchingVenue::extend_request(const ExchangeRequest& request) {
  // A restore has all orders since its checkpoint.
  if (request.checkpoint != nullptr) prediction_.reset();
  if (!prediction_) return request;
  deferred_orders_.insert(deferred_orders_.end(), request.orders.begin(), request.orders.end());
  ExchangeRequest extended_request = request;
  extended_request.orders = deferred_orders_;
  return extended_request;
}

void BatchingVenue::begin_prediction(const ExchangeRequest& request, const ExchangeReply& reply) {
  try {
    prediction_.emplace(request).set_result(reply.prediction.value_or(MatchedPrediction{}));
  } catch (const Error& error) {
    throw HaltError(HaltCause::kVenue, "{}", error.what());
  }
  reply_ = {.watermark = reply.watermark, .slice_index = reply.slice_index};
  prediction_->write_reply(reply_);
  received_count_ = reply_.reports.size();
  deferred_orders_.clear();
}

const ExchangeReply* BatchingVenue::end_prediction(const ExchangeReply& reply) {
  const std::span released_reports = prediction_->get_released_reports().subspan(received_count_);
  const auto [released_report, new_report] = std::ranges::mismatch(released_reports, reply.reports);
  if (released_report != released_reports.end()) {
    throw HaltError(HaltCause::kVenue,
                    "the predicted orders did not reproduce the report with token={} and timestamp={}",
                    released_report->token, released_report->timestamp);
  }
  reply_ = reply;
  reply_.reports.assign(new_report, reply.reports.end());
  prediction_.reset();
  return &reply_;
}

}  // namespace lomond
