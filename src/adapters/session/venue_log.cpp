#include "adapters/session/venue_log.h"

#include "adapters/session/watermark_protocol.h"
#include "runtime/delivery/input.h"

namespace lomond {

void VenueLog::add_order(const TimedOrder& order, bool expects_report) {
  if (!expects_report && settled_count_ == orders_.size()) ++settled_count_;
  orders_.push_back(order);
  ++position_.order_count;
  ++unstamped_count_;
  if (order.arrival_time != kNever) stamp_next_order(order.arrival_time);
}

void VenueLog::stamp_next_order(Timestamp arrival_time) {
  orders_.at(orders_.size() - unstamped_count_--).arrival_time = position_.last_arrival_time = arrival_time;
}

void VenueLog::add_report(const ReportInput& input) {
  ++position_.report_count;
  position_.last_delivery_time = input.get_delivery_time();
  position_.watermark = std::max(position_.watermark, input.report.timestamp);
  report_digest_ = extend_digest(report_digest_, input.report);
}

void VenueLog::set_checkpoint(VenueCheckpoint checkpoint) {
  Bytes state = std::exchange(checkpoint.state, {});
  checkpoint_ = position_ = checkpoint;
  checkpoint_.state = std::move(state);
  orders_.clear();
  settled_count_ = answered_count_ = 0;
  report_digest_ = 0;
  last_reply_end_ = {position_.report_count};
}

ExchangeRequest VenueLog::make_request(Timestamp watermark, ForecastLimits forecast_limits) const {
  watermark = std::max({watermark, position_.watermark, position_.last_arrival_time});
  if (!is_restored_) return {&checkpoint_, orders_, watermark, forecast_limits};
  return {nullptr, std::span(orders_).subspan(answered_count_), watermark, forecast_limits};
}

std::optional<std::span<const Report>> VenueLog::find_new_reports(const ExchangeReply& reply) const {
  const ReportPosition start = get_reply_start();
  const std::span reports(reply.reports);
  const std::size_t repeated_count = std::min(position_.report_count - start.count, reports.size());
  if (digest_reports(start.digest, reports.first(repeated_count)) != report_digest_) return std::nullopt;
  return reports.subspan(repeated_count);
}

bool VenueLog::matches_reply(const ExchangeReply& reply) const {
  return digest_reports(get_reply_start().digest, reply.reports) == report_digest_;
}

void VenueLog::finish_exchange(const ExchangeReply& reply) {
  is_restored_ = true;
  settled_count_ = answered_count_ = orders_.size();
  position_.watermark = reply.watermark;
  last_reply_end_ = {position_.report_count, report_digest_};
}

VenueCheckpoint VenueLog::make_checkpoint(SliceIndex slice_index, Bytes state) const {
  VenueCheckpoint checkpoint = position_;
  checkpoint.slice_index = slice_index;
  checkpoint.state = std::move(state);
  return checkpoint;
}

}  // namespace lomond
