#include "adapters/session/venue_client.h"

#include "base/counters.h"
#include "base/planted_bug.h"
#include "runtime/stream/halt_error.h"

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
                          if (order != nullptr) handle_order(output.time, *order);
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
                        [&](const PredictionMode& mode) { prediction_mode_ = mode; },
                        [&](const SavedPrediction& prediction) {
                          prediction_.set_prediction(prediction, session_->get_orders());
                          if (!prediction_.is_active()) prediction_reader_.reset();
                          clear_saved_reports();
                        },
                        [&](const ArrivalStamp& stamp) { log_.stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) {
                          log_.set_checkpoint(checkpoint);
                          retain_slices(checkpoint.slice_index);
                        },
                        [](const auto&) {}},
             entry);
  is_prediction_binding_ = prediction_.is_active() && prediction_mode_.is_reproducible;
}

void VenueClient::handle_order(Timestamp send_time, const OrderOutput& order) {
  const Timestamp arrival_time = get_arrival_time(send_time);
  log_.add_order({arrival_time, order.message});
  forecast_count_ = 0;
  if (prediction_.is_active()) prediction_.confirm_order({arrival_time, order});
  if (!prediction_.is_active()) clear_saved_reports();
}

void VenueClient::complete_steps() {
  while (step_.needs_commit || step_.request) {
    const SessionStep step = std::exchange(step_, {});
    if (step.needs_commit) session_->start_commit();
    if (step.request && !step.is_serial) link_.start_exchange(*step.request);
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

Duration VenueClient::plan_forecast(Timestamp time) {
  if (!session_->waits_for_commits()) return 0;
  if (log_.get_first_unanswered_order() != nullptr) forecast_policy_.record_exchange_with_orders(time);
  return forecast_policy_.get_duration(time);
}

void VenueClient::begin_exchange(Timestamp watermark, Duration forecast_duration) {
  if (prediction_.is_active()) {
    static Counter& step_count = get_counter("predicted_steps");
    prediction_.confirm_watermark(log_.make_request(watermark).watermark);
    if (prediction_.is_active()) ++step_count;
  }
  if (prediction_.has_failed()) withdraw_prediction();
  // A restarted worker could not tell a wrong prediction from one that this worker has followed.
  if (prediction_.is_active() && !prediction_mode_.is_reproducible && log_.get_first_unanswered_order() != nullptr)
    request_commit();
  set_request(watermark, forecast_duration);
  save_local_reports();
}

bool VenueClient::begin_prediction() {
  if (!prediction_reader_ || prediction_.is_active() || log_.get_first_unanswered_order() != nullptr) return false;
  // A prediction replaces the saved reports, and the venue has yet to reproduce the recovered ones.
  if (log_.get_position().report_count < recovered_report_count_) return false;
  std::optional<SavedPrediction> prediction = prediction_reader_->read_prediction(
      log_.get_position(), log_.get_checkpoint().slice_index, session_->get_queue().get_time());
  if (!prediction) return false;
  is_prediction_binding_ = false;
  session_->add_entry(prediction_mode_ = prediction_reader_->get_mode(*prediction));
  session_->add_entry(*prediction);
  prediction_.set_prediction(std::move(*prediction), session_->get_orders());
  clear_saved_reports();
  set_request(0, 0, true);
  save_local_reports();
  return true;
}

void VenueClient::withdraw_prediction() {
  if (is_prediction_binding_) {
    throw HaltError(HaltCause::kNondeterminism,
                    "after a restart, the same inputs produced other orders than in the run that predicted them");
  }
  ++get_counter("failed_predictions");
  session_->add_entry(SavedPrediction{log_.get_position().order_count});
  prediction_ = {};
  prediction_reader_.reset();
  clear_saved_reports();
  log_.require_restore();
  request_commit();
  step_.is_serial = true;
}

void VenueClient::set_request(Timestamp watermark, Duration forecast_duration, bool is_prediction_new) {
  ExchangeRequest& request = step_.request.emplace(log_.make_request(watermark, forecast_duration));
  if (prediction_.is_active() && (is_prediction_new || request.checkpoint != nullptr)) {
    request.predicted_orders = prediction_.get_remaining_orders();
    request.prediction_end_time = prediction_.get_end_time();
  }
}

void VenueClient::save_local_reports() {
  if (local_venue_ == nullptr) return;
  try {
    const ExchangeReply& reply = *local_venue_->exchange_orders(*step_.request);
    const auto reports = log_.find_new_reports(reply);
    // A reply with a checkpoint needs a commit of its own anyway.
    if (!reports || !reply.state.empty()) return;
    local_reports_.assign(reports->begin(), reports->end());
    std::ranges::copy(select_expected_reports(reply), std::back_inserter(local_reports_));
    if (save_reports(local_reports_)) request_commit();
  } catch (const HaltError&) {
    // Only the venue's reply and the delivered feed may halt a session, so nothing else may read ahead any more.
    local_venue_ = nullptr;
    prediction_reader_.reset();
  }
}

void VenueClient::handle_lost_session(const ExchangeRequest& request) {
  log_.require_restore();
  set_request(request.watermark, request.forecast_duration);
}

void VenueClient::handle_reply(const ExchangeReply& reply) {
  while (log_.has_unstamped_order()) {
    session_->add_entry(ArrivalStamp{reply.watermark});
    log_.stamp_next_order(reply.watermark);
  }
  const VenueCheckpoint& position = log_.get_position();
  auto reports = log_.find_new_reports(reply);
  if (!reports) {
    throw HaltError(HaltCause::kVenue, "the same orders did not reproduce reports {} to {}",
                    log_.get_checkpoint().report_count + 1, position.report_count);
  }
  if (is_bug_planted("host_omits_fill") && reports->size() > 1 && reports->front().type == ReportType::kFilled)
    reports = reports->subspan(1);
  std::vector<Report> altered_reports;
  if (is_bug_planted("host_omits_report")) reports = reports->subspan(1);
  if (is_bug_planted("host_repeats_report") || is_bug_planted("host_reorders_reports")) {
    altered_reports.assign(reports->begin(), reports->end());
    if (is_bug_planted("host_repeats_report")) altered_reports.insert(altered_reports.begin(), reports->front());
    std::swap(altered_reports.at(0), altered_reports.at(1));
    reports = altered_reports;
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
  if (!log_.matches_reply(reply)) throw HaltError(HaltCause::kAdapter, "{}", kAlteredReplyReason);
  const bool had_orders = log_.get_first_unanswered_order() != nullptr;
  log_.finish_exchange(reply);
  next_report_time_ = reply.next_report_time;
  save_reports(select_expected_reports(reply));
  const auto& [forecast, forecast_end_time] = reply.forecast;
  forecast_count_ = select_forecast(reply).size();
  forecast_end_time_ = forecast_count_ < forecast.size() ? forecast[forecast_count_].timestamp : forecast_end_time;
  // Only now, because the local reply and this one must be cut to the same size.
  if (!had_orders) forecast_policy_.record_passive_reports(reports->size());

  if (reply.state.empty()) return;
  session_->add_entry(uncommitted_checkpoint_.emplace(log_.make_checkpoint(reply.slice_index, reply.state)));
  request_commit();
}

void VenueClient::handle_commit() {
  if (!uncommitted_checkpoint_) return;
  auto& checkpoint = std::get<VenueCheckpoint>(*uncommitted_checkpoint_);
  // A restored session releases the slices before its feed's position. The venue can be behind that position in an
  // exchange that only repeats the last watermark.
  const SliceIndex feed_slice = get_feed_slice();
  if (checkpoint.slice_index >= feed_slice) session_->write_checkpoint_if_due(feed_slice, *uncommitted_checkpoint_);
  log_.set_checkpoint(std::move(checkpoint));
  uncommitted_checkpoint_.reset();
  // The previous checkpoint's slice may be released only when no recovery can return to it.
  retain_slices(log_.get_checkpoint().slice_index);
}

std::span<const Report> VenueClient::select_forecast(const ExchangeReply& reply) const {
  const std::span<const Report> reports = reply.forecast.reports;
  // A prediction has saved them all.
  if (prediction_.is_active()) return reports;
  return reports.first(std::min(reports.size(), forecast_policy_.get_max_report_count()));
}

std::span<const Report> VenueClient::select_expected_reports(const ExchangeReply& reply) const {
  return reply.predicted_reports.empty() ? select_forecast(reply) : reply.predicted_reports;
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
  const OrderTracker& orders = session_->get_orders();
  auto& forecast = std::get<SavedForecast>(forecast_entry_);
  forecast.report_count = log_.get_position().report_count;
  forecast.reports.clear();
  Timestamp delivery_time = log_.get_position().last_delivery_time;
  for (const Report& report : reports) {
    delivery_time = get_delivery_time(forecast.report_count + forecast.reports.size(), report.timestamp, delivery_time);
    forecast.reports.push_back(prediction_.is_active() && !orders.is_token_open(report.token)
                                   ? prediction_.identify_report(report, delivery_time)
                                   : orders.identify_report(report, delivery_time));
  }
  saved_reports_.assign(forecast.reports.rbegin(), forecast.reports.rend());
  if (is_bug_planted("unsaved_forecast") || (is_bug_planted("unsaved_prediction") && prediction_.is_active()))
    return true;
  session_->add_entry(forecast_entry_);
  return true;
}

void VenueClient::add_saved_report() {
  const ReportInput& input = saved_reports_.back();
  LOMOND_CHECK(!prediction_.is_active() ||
                   input == session_->get_orders().identify_report(input.report, input.get_delivery_time()),
               "the prediction has client_order_id={} for token {}", input.client_order_id, input.report.token);
  session_->add_saved_report(input);
  log_.add_report(input);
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
    forecast_policy_.record_passive_reports(1);
  }
  next_report_time_ = forecast_count_ == 0 ? forecast_end_time_ : saved_reports_.back().report.timestamp;
  return true;
}

}  // namespace lomond
