#include "adapters/session/venue_exchange.h"

#include "base/error.h"

namespace lomond {

void VenueExchange::begin_exchange(const ExchangeRequest& request) {
  if (const VenueCheckpoint* checkpoint = request.checkpoint) {
    venue_.emplace(checkpoint->state.empty()
                       ? SessionVenue(limits_, checkpoint->watermark, checkpoint->slice_index, starting_positions_)
                       : SessionVenue::restore_state(checkpoint->state));
    reply_.slice_index = checkpoint->slice_index;
    predicted_exchange_.reset();
  }
  if (!venue_) throw Error("the first exchange of a session has no checkpoint");
  reply_.watermark = request.watermark;
  reply_.reports.clear();
  reply_.predicted_reports = {};
  std::span orders = request.orders;
  if (predicted_exchange_) {
    orders = predicted_exchange_->confirm_request(request);
    if (predicted_exchange_->covers_time(request.watermark)) return;
    predicted_exchange_->write_reply(*venue_, reply_);
    predicted_exchange_.reset();
  } else if (request.has_prediction()) {
    predicted_exchange_.emplace(*venue_, request);
    return;
  }
  venue_->set_forecast_duration(request.forecast_duration);
  venue_->begin_exchange(orders, request.watermark);
}

const ExchangeReply& VenueExchange::finish_exchange() {
  if (predicted_exchange_) {
    predicted_exchange_->write_reply(*venue_, reply_);
    reply_.state.clear();
    return reply_;
  }
  reply_.reports.insert(reply_.reports.end(), venue_->get_reports().begin(), venue_->get_reports().end());
  reply_.next_report_time = venue_->get_next_report_time();
  venue_->write_forecast(reply_.forecast);
  reply_.state = reply_.slice_index != venue_->get_slice_index() ? venue_->save_state() : Bytes();
  reply_.slice_index = venue_->get_slice_index();
  return reply_;
}

}  // namespace lomond
