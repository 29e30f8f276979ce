#include "adapters/session/venue_exchange.h"

#include "base/error.h"

namespace lomond {

void VenueExchange::begin_exchange(const ExchangeRequest& request) {
  if (const VenueCheckpoint* checkpoint = request.checkpoint) {
    venue_.emplace(checkpoint->state.empty()
                       ? SessionVenue(limits_, checkpoint->watermark, checkpoint->slice_index, starting_positions_)
                       : SessionVenue::restore_state(checkpoint->state));
    reply_.slice_index = checkpoint->slice_index;
  }
  if (!venue_) throw Error("the first exchange of a session has no checkpoint");
  reply_.watermark = request.watermark;
  venue_->set_forecast_duration(request.forecast_duration);
  venue_->begin_exchange(request.orders, request.watermark);
}

const ExchangeReply& VenueExchange::finish_exchange() {
  reply_.reports.assign(venue_->get_reports().begin(), venue_->get_reports().end());
  reply_.next_report_time = venue_->get_next_report_time();
  venue_->write_forecast(reply_.forecast);
  reply_.state = reply_.slice_index != venue_->get_slice_index() ? venue_->save_state() : Bytes();
  reply_.slice_index = venue_->get_slice_index();
  return reply_;
}

}  // namespace lomond
