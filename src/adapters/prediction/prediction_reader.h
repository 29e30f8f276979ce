// Cuts a source's orders and timers into the predictions that a session saves.
#pragma once

#include <deque>

#include "adapters/prediction/prediction_blocks.h"
#include "runtime/delivery/order_timing.h"

namespace lomond {

class PredictionReader {
 public:
  // A prediction has at most max_count orders, and as many timers.
  PredictionReader(const SessionConfig& config, SliceSource& slices, std::unique_ptr<PredictionSource> source,
                   std::size_t max_count = 4096);

  bool is_start_due(SliceIndex venue_slice, std::uint64_t input_count) {
    return source_ && source_->is_start_due(venue_slice, input_count);
  }
  // The session's stream has record_count committed records, which hold order_count orders.
  void start_source(std::uint64_t record_count, std::uint64_t order_count) {
    dropped_order_count_ = order_count;
    source_->start_source(record_count);
  }

  // Returns what follows the orders of `position` within venue_slice, or nullopt if nothing is known to. `time` is the
  // delivery time of the last input. Requires that all orders are answered.
  std::optional<SavedPrediction> read_prediction(const VenueCheckpoint& position, SliceIndex venue_slice,
                                                 Timestamp time);
  // Of the last result of read_prediction. A source that has ended early does not cover all of its time.
  PredictionMode get_mode(const SavedPrediction& prediction) const {
    return {prediction.end_time <= reproducible_end_time_};
  }

 private:
  void read_block();
  void drop_past_outputs(std::uint64_t order_count, Timestamp time);
  Timestamp find_limit_time() const;

  OrderTiming timing_;
  SliceSource& slices_;
  std::unique_ptr<PredictionSource> source_;
  std::size_t max_count_;
  std::deque<Output> orders_;
  std::deque<Output> timers_;
  std::uint64_t dropped_order_count_ = 0;
  Timestamp known_end_time_;  // Every order that arrives earlier has been read.
  Timestamp reproducible_end_time_ = 0;
  Timestamp next_attempt_time_ = 0;
};

}  // namespace lomond
