// Compares a session's orders and watermarks with its current SavedPrediction.
#pragma once

#include "runtime/strategy/order_tracker.h"

namespace lomond {

class PredictionTracker {
 public:
  // `open_orders` has the orders that the prediction may replace.
  void set_prediction(SavedPrediction prediction, const OrderTracker& open_orders);

  // Whether the session has followed the prediction so far, and has not reached its end.
  bool is_active() const { return state_ == State::kActive; }
  bool has_failed() const { return state_ == State::kFailed; }
  bool has_timer(const TimerOutput& timer) const;

  // The remaining members require is_active.
  void confirm_order(const PredictedOrder& order);
  void confirm_watermark(Timestamp watermark);
  std::span<const TimedOrder> get_remaining_orders() const { return std::span(orders_).subspan(confirmed_count_); }
  Timestamp get_end_time() const { return prediction_.end_time; }
  // Finds the predicted order of a report. The result names no order if the prediction lacks the token.
  ReportInput identify_report(const Report& report, Timestamp delivery_time) const;

 private:
  enum class State : std::uint8_t { kEnded, kActive, kFailed };

  struct OrderIdentity {
    ClientOrderId client_order_id;
    Symbol symbol;
    Side side;
  };

  void add_identity(const OrderOutput& order, const OrderTracker& open_orders);

  State state_ = State::kEnded;
  SavedPrediction prediction_;
  std::vector<TimedOrder> orders_;
  std::size_t confirmed_count_ = 0;
  boost::unordered_flat_map<Token, OrderIdentity> identities_;
};

}  // namespace lomond
