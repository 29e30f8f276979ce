#include "adapters/prediction/prediction_reader.h"

#include "base/counters.h"
#include "base/log.h"
#include "io/event_loop.h"

namespace lomond {

PredictionReader::PredictionReader(const SessionConfig& config, SliceSource& slices,
                                   std::unique_ptr<PredictionSource> source, std::size_t max_count)
    : timing_(config),
      slices_(slices),
      source_(std::move(source)),
      max_count_(max_count),
      known_end_time_(config.strategy.start_time) {}

std::optional<SavedPrediction> PredictionReader::read_prediction(const VenueCheckpoint& position,
                                                                 SliceIndex venue_slice, Timestamp time) {
  if (position.watermark < next_attempt_time_ || !source_->should_predict(venue_slice)) return std::nullopt;
  const Timestamp slice_end_time = slices_.get_slice(venue_slice).info.end_time;
  for (;; read_block()) {
    drop_past_outputs(position.order_count, time);
    if (known_end_time_ >= slice_end_time || find_limit_time() != kNever) break;
  }

  SavedPrediction prediction{position.order_count, std::min(slice_end_time, find_limit_time())};
  next_attempt_time_ = prediction.end_time;
  Timestamp arrival_time = position.last_arrival_time;
  for (const Output& order : orders_) {
    arrival_time = timing_.get_arrival_time(position.order_count + prediction.orders.size(), order.time, arrival_time);
    if (arrival_time >= prediction.end_time) break;
    if (arrival_time < position.watermark) {
      // The session has passed this order without sending it.
      ++get_counter("failed_predictions");
      next_attempt_time_ = kNever;
      source_.reset();
      return std::nullopt;
    }
    prediction.orders.push_back({arrival_time, std::get<OrderOutput>(order.command)});
  }
  for (const Output& timer : timers_) {
    if (timer.time >= prediction.end_time) break;
    prediction.timers.push_back(std::get<TimerOutput>(timer.command));
  }
  const bool is_empty = prediction.orders.empty() && prediction.timers.empty();
  if (is_empty || prediction.end_time <= position.watermark) return std::nullopt;
  return prediction;
}

void PredictionReader::read_block() {
  const Timestamp start_time = get_monotonic_time();
  PredictionBlock block{kNever};
  try {
    if (const auto encoding = source_->read_block()) block = decode_prediction_block(*encoding);
  } catch (const Error& error) {
    log_error("the predicted orders end early: {}", error.what());
  }
  get_counter("prediction_wait_ns") += get_monotonic_time() - start_time;
  known_end_time_ = block.end_time;
  if (block.is_reproducible) reproducible_end_time_ = block.end_time;
  for (Output& output : block.outputs) {
    if (std::holds_alternative<OrderOutput>(output.command)) {
      orders_.push_back(std::move(output));
    } else if (std::holds_alternative<TimerOutput>(output.command)) {
      timers_.push_back(std::move(output));
    }
  }
}

void PredictionReader::drop_past_outputs(std::uint64_t order_count, Timestamp time) {
  for (; !orders_.empty() && dropped_order_count_ < order_count; ++dropped_order_count_) orders_.pop_front();
  while (!timers_.empty() && timers_.front().time < time) timers_.pop_front();
}

// Returns the time of the first order or timer that exceeds max_count_, or kNever.
Timestamp PredictionReader::find_limit_time() const {
  return std::min(orders_.size() > max_count_ ? orders_[max_count_].time : kNever,
                  timers_.size() > max_count_ ? timers_[max_count_].time : kNever);
}

}  // namespace lomond
