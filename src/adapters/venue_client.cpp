#include "adapters/venue_client.h"

#include "adapters/promise_protocol.h"
#include "runtime/halt_error.h"

namespace lomond {

VenueClient::VenueClient(const SessionConfig& config, VenueLink& link)
    : position_{.promise = config.strategy.start_time}, next_report_time_(config.strategy.start_time), link_(link) {}

void VenueClient::attach_session(Session& session) {
  session_ = &session;
  position_.slice_index = get_first_slice();
  set_checkpoint(position_);
}

void VenueClient::recover_entry(const SessionEntry& entry) {
  std::visit(Overloaded{[&](const Output& output) {
                          const auto* order = std::get_if<OrderOutput>(&output.command);
                          if (order != nullptr) handle_order(output.time, order->message);
                        },
                        [&](const ReportInput& input) { count_report(input); },
                        [&](const ArrivalStamp& stamp) { stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) { set_checkpoint(checkpoint); }, [](const auto&) {}},
             entry);
}

void VenueClient::handle_order(Timestamp send_time, const OrderMessage& message) {
  orders_.push_back({get_arrival_time(send_time), message});
  ++position_.order_count;
  if (orders_.back().arrival_time != kNever) position_.last_arrival_time = orders_.back().arrival_time;
}

void VenueClient::exchange_orders(Timestamp promise, Duration forecast_duration) {
  promise = std::max({promise, position_.promise, position_.last_arrival_time});
  const ExchangeReply* reply =
      is_synchronized_
          ? link_.exchange_orders({nullptr, std::span(orders_).subspan(answered_count_), promise, forecast_duration})
          : nullptr;
  const bool is_resent = reply == nullptr;
  while (reply == nullptr) reply = link_.exchange_orders({&checkpoint_, orders_, promise, forecast_duration});
  is_synchronized_ = true;

  while (answered_count_ < orders_.size() && orders_[answered_count_].arrival_time == kNever) {
    session_->add_entry(ArrivalStamp{reply->promise});
    stamp_next_order(reply->promise);
  }
  answered_count_ = orders_.size();
  const ReportPosition reply_start = is_resent ? ReportPosition{checkpoint_.report_count} : last_reply_end_;
  for (const Report& report : skip_repeated_reports(reply->reports, reply_start)) {
    const ReportInput input = identify_next_report(report);
    session_->add_entry(input);
    count_report(input);
  }
  position_.promise = reply->promise;
  next_report_time_ = reply->next_report_time;
  last_reply_end_ = {position_.report_count, report_digest_};
  save_forecast(reply->forecast);
  if (reply->state.empty()) return;

  SessionEntry entry = position_;
  auto& checkpoint = std::get<VenueCheckpoint>(entry);
  checkpoint.slice_index = reply->slice_index;
  checkpoint.state = reply->state;
  session_->add_entry(entry);
  // The previous checkpoint's slice may be released only when no recovery can return to it.
  session_->commit_entries();
  session_->write_checkpoint_if_due(get_feed_slice(), entry);
  set_checkpoint(std::move(checkpoint));
}

ReportInput VenueClient::identify_next_report(const Report& report) const {
  return session_->get_orders().identify_report(report, get_delivery_time(report.timestamp));
}

void VenueClient::save_forecast(const ReportForecast& forecast) {
  forecast_.clear();
  if (forecast.reports.empty()) return;
  const auto actual_state = std::tuple(position_, report_digest_);
  for (const Report& report : forecast.reports) count_report(forecast_.emplace_back(identify_next_report(report)));
  std::tie(position_, report_digest_) = actual_state;
  if (!has_unsaved_forecast_bug_) session_->add_entry(SavedForecast{position_.report_count, forecast_});
  std::ranges::reverse(forecast_);
  forecast_end_time_ = forecast.end_time;
}

bool VenueClient::confirm_forecast_report() {
  if (forecast_.empty()) return false;
  // next_report_time_ is only a lower bound, so the report may not be due yet.
  if (forecast_.back().report.timestamp == next_report_time_) {
    session_->add_saved_report(forecast_.back());
    count_report(forecast_.back());
    forecast_.pop_back();
  }
  next_report_time_ = forecast_.empty() ? forecast_end_time_ : forecast_.back().report.timestamp;
  return true;
}

void VenueClient::count_report(const ReportInput& input) {
  ++position_.report_count;
  position_.last_delivery_time = input.get_delivery_time();
  position_.promise = std::max(position_.promise, input.report.timestamp);
  report_digest_ = extend_digest(report_digest_, input.report);
}

void VenueClient::stamp_next_order(Timestamp arrival_time) {
  orders_.at(answered_count_++).arrival_time = position_.last_arrival_time = arrival_time;
}

void VenueClient::set_checkpoint(VenueCheckpoint checkpoint) {
  Bytes state = std::exchange(checkpoint.state, {});
  checkpoint_ = position_ = checkpoint;
  checkpoint_.state = std::move(state);
  orders_.clear();
  answered_count_ = 0;
  report_digest_ = 0;
  last_reply_end_ = {position_.report_count};
  retain_slices(checkpoint_.slice_index);
}

// A reply repeats the confirmed reports of a forecast, and after a reconnect all reports since the checkpoint.
std::span<const Report> VenueClient::skip_repeated_reports(std::span<const Report> reports,
                                                           ReportPosition start) const {
  const std::size_t count = std::min(position_.report_count - start.count, reports.size());
  if (digest_reports(start.digest, reports.first(count)) != report_digest_) {
    throw HaltError(HaltCause::kVenue, "the same orders did not reproduce reports {} to {}", start.count + 1,
                    position_.report_count);
  }
  return reports.subspan(count);
}

}  // namespace lomond
