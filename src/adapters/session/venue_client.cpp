#include "adapters/session/venue_client.h"

#include "base/counters.h"
#include "base/planted_bug.h"
#include "runtime/halt_error.h"

namespace lomond {

VenueClient::VenueClient(const SessionConfig& config, VenueLink& link)
    : log_(config.strategy.start_time), next_report_time_(config.strategy.start_time), link_(link) {}

void VenueClient::attach_session(Session& session) {
  session_ = &session;
  log_.set_first_slice(get_first_slice());
  retain_slices(log_.get_checkpoint().slice_index);
}

void VenueClient::recover_entry(const SessionEntry& entry) {
  std::visit(Overloaded{[&](const Output& output) {
                          const auto* order = std::get_if<OrderOutput>(&output.command);
                          if (order != nullptr) handle_order(output.time, order->message);
                        },
                        [&](const ReportInput& input) {
                          log_.add_report(input);
                          if (saved_reports_.empty() || saved_reports_.back() != input) return clear_saved_reports();
                          saved_reports_.pop_back();
                        },
                        [&](const SavedForecast& forecast) {
                          saved_reports_.assign(forecast.reports.rbegin(), forecast.reports.rend());
                          recovered_report_count_ = forecast.report_count + forecast.reports.size();
                        },
                        [&](const ArrivalStamp& stamp) { log_.stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) {
                          log_.set_checkpoint(checkpoint);
                          retain_slices(checkpoint.slice_index);
                        },
                        [](const auto&) {}},
             entry);
}

void VenueClient::handle_order(Timestamp send_time, const OrderMessage& message) {
  log_.add_order({get_arrival_time(send_time), message});
  clear_saved_reports();
}

void VenueClient::complete_steps() {
  while (step_.needs_commit || step_.request) {
    const SessionStep step = std::exchange(step_, {});
    if (step.needs_commit) session_->start_commit();
    if (step.request) link_.start_exchange(*step.request);
    // The commit usually takes longer, so this order needs one wake-up.
    if (step.needs_commit) {
      session_->finish_commit();
      handle_commit();
    }
    if (!step.request) continue;
    if (const ExchangeReply* reply = link_.exchange_orders(*step.request)) {
      handle_reply(*reply);
    } else {
      handle_lost_session(*step.request);
    }
  }
}

void VenueClient::begin_exchange(Timestamp watermark, Duration forecast_duration) {
  step_.request = log_.make_request(watermark, forecast_duration);
  if (predictor_ == nullptr) return;
  try {
    save_prediction(*step_.request);
  } catch (const HaltError&) {
    // Only the venue's reply and the delivered feed may halt a session.
    predictor_ = nullptr;
  }
}

void VenueClient::save_prediction(const ExchangeRequest& request) {
  const ExchangeReply& prediction = *predictor_->exchange_orders(request);
  const auto reports = log_.find_new_reports(prediction);
  // A reply with a checkpoint needs a commit of its own anyway.
  if (!reports || !prediction.state.empty()) return;
  predicted_reports_.assign(reports->begin(), reports->end());
  std::ranges::copy(prediction.forecast.reports, std::back_inserter(predicted_reports_));
  if (save_reports(predicted_reports_)) request_commit();
}

void VenueClient::handle_lost_session(const ExchangeRequest& request) {
  log_.require_restore();
  step_.request = log_.make_request(request.watermark, request.forecast_duration);
}

void VenueClient::handle_reply(const ExchangeReply& reply) {
  while (log_.has_unstamped_order()) {
    session_->add_entry(ArrivalStamp{reply.watermark});
    log_.stamp_next_order(reply.watermark);
  }
  const VenueCheckpoint& position = log_.get_position();
  const auto reports = log_.find_new_reports(reply);
  if (!reports) {
    throw HaltError(HaltCause::kVenue, "the same orders did not reproduce reports {} to {}",
                    log_.get_checkpoint().report_count + 1, position.report_count);
  }
  const std::size_t saved_count = count_saved_reports(*reports);
  for (std::size_t index = 0; index < saved_count; ++index) add_saved_report();
  for (const Report& report : reports->subspan(saved_count)) {
    clear_saved_reports();
    const ReportInput input = session_->get_orders().identify_report(
        report, get_delivery_time(position.report_count, report.timestamp, position.last_delivery_time));
    session_->add_entry(input);
    log_.add_report(input);
  }
  log_.finish_exchange(reply);
  next_report_time_ = reply.next_report_time;
  save_reports(reply.forecast.reports);
  forecast_count_ = reply.forecast.reports.size();
  forecast_end_time_ = reply.forecast.end_time;

  if (reply.state.empty()) return;
  session_->add_entry(uncommitted_checkpoint_.emplace(log_.make_checkpoint(reply.slice_index, reply.state)));
  request_commit();
}

void VenueClient::handle_commit() {
  if (!uncommitted_checkpoint_) return;
  session_->write_checkpoint_if_due(get_feed_slice(), *uncommitted_checkpoint_);
  log_.set_checkpoint(std::get<VenueCheckpoint>(std::move(*uncommitted_checkpoint_)));
  uncommitted_checkpoint_.reset();
  // The previous checkpoint's slice may be released only when no recovery can return to it.
  retain_slices(log_.get_checkpoint().slice_index);
}

// Returns the length of the prefix of `reports` that is saved. They follow the log's last report.
std::size_t VenueClient::count_saved_reports(std::span<const Report> reports) const {
  const auto [report, saved] = std::ranges::mismatch(reports.begin(), reports.end(), saved_reports_.rbegin(),
                                                     saved_reports_.rend(), {}, {}, &ReportInput::report);
  const std::size_t count = report - reports.begin();
  if (report == reports.end() || saved == saved_reports_.rend()) return count;
  if (log_.get_position().report_count + count < recovered_report_count_) {
    throw HaltError(HaltCause::kVenue, "after a restart, the same orders did not reproduce the saved report {}",
                    log_.get_position().report_count + count + 1);
  }
  ++get_counter("mispredicted_replies");
  return count;
}

// Adds a SavedForecast and returns true, unless `reports` are saved already.
bool VenueClient::save_reports(std::span<const Report> reports) {
  if (count_saved_reports(reports) == reports.size()) return false;
  auto& forecast = std::get<SavedForecast>(forecast_entry_);
  forecast.report_count = log_.get_position().report_count;
  forecast.reports.clear();
  Timestamp delivery_time = log_.get_position().last_delivery_time;
  for (const Report& report : reports) {
    delivery_time = get_delivery_time(forecast.report_count + forecast.reports.size(), report.timestamp, delivery_time);
    forecast.reports.push_back(session_->get_orders().identify_report(report, delivery_time));
  }
  saved_reports_.assign(forecast.reports.rbegin(), forecast.reports.rend());
  if (!is_bug_planted("unsaved_forecast")) session_->add_entry(forecast_entry_);
  return true;
}

void VenueClient::add_saved_report() {
  session_->add_saved_report(saved_reports_.back());
  log_.add_report(saved_reports_.back());
  saved_reports_.pop_back();
}

void VenueClient::clear_saved_reports() {
  saved_reports_.clear();
  recovered_report_count_ = 0;
  forecast_count_ = 0;
}

bool VenueClient::confirm_forecast_report() {
  if (forecast_count_ == 0) return false;
  // next_report_time_ is only a lower bound, so the report may not be due yet.
  if (saved_reports_.back().report.timestamp == next_report_time_) {
    add_saved_report();
    --forecast_count_;
  }
  next_report_time_ = forecast_count_ == 0 ? forecast_end_time_ : saved_reports_.back().report.timestamp;
  return true;
}

}  // namespace lomond
