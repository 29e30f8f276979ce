#include "adapters/session/venue_exchange.h"

#include "base/error.h"

namespace lomond {
namespace {

// A session keeps its orders since the last checkpoint, and a restored venue repeats their reports. A checkpoint
// after this many of both bounds that memory, however long a slice lasts.
constexpr std::size_t kMinCheckpointMessageCount = 16'384;
// A large state is saved less often, so that it adds at most this many bytes per message to the journal.
constexpr std::size_t kMaxStateSizePerMessage = 2;

}  // namespace

void VenueExchange::begin_exchange(const ExchangeRequest& request) {
  if (const VenueCheckpoint* checkpoint = request.checkpoint) {
    venue_.emplace(checkpoint->state.empty()
                       ? SessionVenue(limits_, checkpoint->watermark, checkpoint->slice_index, account_)
                       : SessionVenue::restore_state(checkpoint->state));
    reply_.slice_index = checkpoint->slice_index;
    predicted_exchange_.reset();
    state_size_ = checkpoint->state.size();
    message_count_ = 0;
  }
  if (!venue_) throw Error("the first exchange of a session has no checkpoint");
  reply_.watermark = request.watermark;
  reply_.reports.clear();
  reply_.prediction.reset();
  std::span orders = request.orders;
  message_count_ += orders.size();
  if (predicted_exchange_) {
    orders = predicted_exchange_->confirm_request(request);
    if (predicted_exchange_->covers_time(request.watermark)) return;
    predicted_exchange_->write_reply(reply_);
    predicted_exchange_.reset();
  } else if (request.has_prediction()) {
    predicted_exchange_.emplace(request).begin_matching(*venue_);
    return;
  }
  venue_->set_forecast_limits(request.forecast_limits);
  venue_->begin_exchange(orders, request.watermark);
}

const ExchangeReply& VenueExchange::finish_exchange() {
  reply_.state.clear();
  if (predicted_exchange_) {
    if (!predicted_exchange_->has_result())
      predicted_exchange_->set_result(reply_.prediction.emplace(predicted_exchange_->read_result(*venue_)));
    predicted_exchange_->write_reply(reply_);
    message_count_ += reply_.reports.size();
    return reply_;
  }
  reply_.reports.insert(reply_.reports.end(), venue_->get_reports().begin(), venue_->get_reports().end());
  reply_.next_report_time = venue_->get_next_report_time();
  venue_->write_forecast(reply_.forecast);
  message_count_ += reply_.reports.size();
  if (reply_.slice_index != venue_->get_slice_index() ||
      message_count_ >= std::max(kMinCheckpointMessageCount, state_size_ / kMaxStateSizePerMessage)) {
    reply_.state = venue_->save_state();
    reply_.slice_index = venue_->get_slice_index();
    state_size_ = reply_.state.size();
    message_count_ = 0;
  }
  return reply_;
}

}  // namespace lomond
