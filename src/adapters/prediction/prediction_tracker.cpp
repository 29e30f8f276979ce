#include "adapters/prediction/prediction_tracker.h"

namespace lomond {

void PredictionTracker::set_prediction(SavedPrediction prediction, const OrderTracker& open_orders) {
  prediction_ = std::move(prediction);
  state_ = prediction_.end_time == 0 ? State::kEnded : State::kActive;
  confirmed_count_ = 0;
  orders_.clear();
  identities_.clear();
  for (const auto& [arrival_time, output] : prediction_.orders) {
    orders_.push_back({arrival_time, output.message});
    if (output.message.has_new_token()) add_identity(output, open_orders);
  }
}

// As at the venue, only the first use of a token counts.
void PredictionTracker::add_identity(const OrderOutput& order, const OrderTracker& open_orders) {
  const OrderMessage& message = order.message;
  OrderIdentity identity{order.client_order_id, message.symbol, message.side == 'B' ? Side::kBuy : Side::kSell};
  if (message.action == OrderAction::kReplace) {
    const Report report{.type = ReportType::kReplaced, .token = message.existing_token};
    const ReportInput existing =
        open_orders.is_token_open(report.token) ? open_orders.identify_report(report, 0) : identify_report(report, 0);
    identity = {order.client_order_id, existing.symbol, existing.side};
  }
  identities_.try_emplace(message.token, identity);
}

bool PredictionTracker::has_timer(const TimerOutput& timer) const {
  if (prediction_.timers.empty()) return false;
  // Timer ids are consecutive.
  const std::size_t index = timer.timer_id - prediction_.timers.front().timer_id;
  return index < prediction_.timers.size() && prediction_.timers[index] == timer;
}

void PredictionTracker::confirm_order(const PredictedOrder& order) {
  if (confirmed_count_ == orders_.size()) {
    state_ = order.arrival_time < prediction_.end_time ? State::kFailed : State::kEnded;
  } else if (order == prediction_.orders[confirmed_count_]) {
    ++confirmed_count_;
  } else {
    state_ = State::kFailed;
  }
}

void PredictionTracker::confirm_watermark(Timestamp watermark) {
  if (confirmed_count_ < orders_.size() && orders_[confirmed_count_].arrival_time < watermark) {
    state_ = State::kFailed;
  } else if (watermark >= prediction_.end_time) {
    state_ = State::kEnded;
  }
}

ReportInput PredictionTracker::identify_report(const Report& report, Timestamp delivery_time) const {
  const Duration delay = delivery_time - report.timestamp;
  const auto position = identities_.find(report.token);
  if (report.type == ReportType::kSystem || position == identities_.end()) return {report, delay};
  const auto& [client_order_id, symbol, side] = position->second;
  return {report, delay, client_order_id, symbol, side};
}

}  // namespace lomond
