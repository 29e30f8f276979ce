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
                          if (order != nullptr) add_order({get_arrival_time(output.time), *order}, true);
                        },
                        [&](const ReportInput& input) { log_.add_report(input); },
                        [&](const SavedPrediction& prediction) {
                          if (prediction.end_time == 0) prediction_reader_.reset();
                        },
                        [&](const ArrivalStamp& stamp) { log_.stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) {
                          log_.set_checkpoint(checkpoint);
                          retain_slices(checkpoint.slice_index);
                        },
                        [](const auto&) {}},
             entry);
  speculation_.recover_entry(entry, session_->get_orders());
}

void VenueClient::handle_order(Timestamp send_time, const OrderOutput& order) {
  const Timestamp arrival_time = get_arrival_time(send_time);
  // The order cannot change the reports before its arrival, so they need no step.
  while (next_report_time_ < arrival_time && confirm_forecast_report()) {
  }
  // A message for a final order gets no report, so it can travel with the next exchange, if one follows.
  add_order({arrival_time, order}, log_.get_first_awaited_order() != nullptr || next_report_time_ == kNever ||
                                       !has_pending_final_report(order.client_order_id));
}

void VenueClient::add_order(const PredictedOrder& order, bool expects_report) {
  log_.add_order({order.arrival_time, order.output.message}, expects_report);
  speculation_.confirm_order(order);
}

// It may miss such a report, which costs only an exchange.
bool VenueClient::has_pending_final_report(ClientOrderId client_order_id) const {
  constexpr std::size_t kMaxSearchedReportCount = 64;
  const auto& reports = session_->get_queue().get_pending_reports();
  if (reports.size() > kMaxSearchedReportCount) return false;
  Quantity removed_quantity = 0;
  for (const ReportInput& input : reports) {
    if (input.client_order_id != client_order_id) continue;
    if (input.report.type != ReportType::kFilled && input.report.type != ReportType::kCanceled) return false;
    removed_quantity += input.report.shares;
  }
  const Order* order = removed_quantity > 0 ? session_->get_orders().find_order(client_order_id) : nullptr;
  return order != nullptr && order->leaves_quantity == removed_quantity;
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

ForecastLimits VenueClient::plan_forecast(Timestamp time) {
  if (!session_->waits_for_commits()) return {};
  if (log_.get_first_unanswered_order() != nullptr) forecast_policy_.record_exchange_with_orders(time);
  return {forecast_policy_.get_duration(time), forecast_policy_.get_max_report_count()};
}

void VenueClient::begin_exchange(Timestamp watermark, ForecastLimits forecast_limits, Timestamp due_time) {
  if (is_predicting()) {
    static Counter& step_count = get_counter("predicted_steps");
    speculation_.confirm_watermark(log_.make_request(watermark).watermark);
    if (is_predicting()) ++step_count;
  }
  if (speculation_.get_prediction().has_failed()) withdraw_prediction();
  // A restarted worker could not tell a wrong prediction from one that this worker has followed.
  if (is_predicting() && !speculation_.is_reproducible() && log_.get_first_unanswered_order() != nullptr)
    request_commit();
  set_request(watermark, forecast_limits);
  save_local_reports(due_time);
}

bool VenueClient::begin_prediction() {
  if (!prediction_reader_ || is_predicting() || log_.get_first_unanswered_order() != nullptr) return false;
  // A prediction replaces the saved reports, and the venue has yet to reproduce the recovered ones.
  if (speculation_.has_recovered_reports(log_.get_position().report_count)) return false;
  // Later, a predictor starts at a checkpoint, so that it need not build the books of past slices.
  if (log_.get_checkpoint().state.empty() && is_predictor_due()) start_predictor();
  std::optional<SavedPrediction> prediction = prediction_reader_->read_prediction(
      log_.get_position(), log_.get_checkpoint().slice_index, session_->get_queue().get_time());
  if (!prediction) return false;
  const PredictionMode mode = prediction_reader_->get_mode(*prediction);
  session_->add_entry(mode);
  session_->add_entry(*prediction);
  speculation_.start_prediction(mode, std::move(*prediction), session_->get_orders());
  set_request(0, {}, true);
  is_local_venue_behind_ = true;
  return true;
}

bool VenueClient::is_predictor_due() const {
  return prediction_reader_ &&
         prediction_reader_->is_start_due(log_.get_checkpoint().slice_index, session_->get_queue().get_input_count());
}

void VenueClient::start_predictor() {
  prediction_reader_->start_source(session_->commit_streams(), log_.get_position().order_count);
}

void VenueClient::withdraw_prediction() {
  speculation_.withdraw_prediction();
  session_->add_entry(SavedPrediction{log_.get_position().order_count});
  prediction_reader_.reset();
  log_.require_restore();
  request_commit();
  step_.is_serial = true;
}

void VenueClient::set_request(Timestamp watermark, ForecastLimits forecast_limits, bool is_prediction_new) {
  ExchangeRequest& request = step_.request.emplace(log_.make_request(watermark, forecast_limits));
  if (is_predicting() && (is_prediction_new || request.checkpoint != nullptr)) {
    request.predicted_orders = speculation_.get_prediction().get_remaining_orders();
    request.prediction_end_time = speculation_.get_prediction().get_end_time();
  }
}

// Matching a prediction twice would save only one wait for the gateway, so the local venue skips it. It continues from
// the next checkpoint that no prediction follows.
void VenueClient::save_local_reports(Timestamp due_time) {
  is_local_venue_behind_ |= is_predicting();
  if (local_venue_ == nullptr || is_predicting()) return;
  ExchangeRequest request = *step_.request;
  if (is_local_venue_behind_ && request.checkpoint == nullptr) {
    if (!is_at_checkpoint_) return;
    request.checkpoint = &log_.get_checkpoint();
  }
  is_local_venue_behind_ = false;
  try {
    const ExchangeReply* local_reply = local_venue_->exchange_orders(request);
    if (local_reply == nullptr) {
      local_venue_ = nullptr;
      return;
    }
    const ExchangeReply& reply = *local_reply;
    const auto reports = log_.find_new_reports(reply);
    // A reply with a checkpoint needs a commit of its own anyway.
    if (!reports || !reply.state.empty()) return;
    if (save_reports(*reports, reply) && speculation_.get_next_delivery_time() <= due_time) request_commit();
  } catch (const HaltError&) {
    // Only the venue's reply and the delivered feed may halt a session, so nothing else may read ahead any more.
    local_venue_ = nullptr;
    prediction_reader_.reset();
  }
}

void VenueClient::handle_lost_session(const ExchangeRequest& request) {
  log_.require_restore();
  set_request(request.watermark, request.forecast_limits);
}

void VenueClient::handle_reply(const ExchangeReply& reply) {
  is_at_checkpoint_ = false;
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
  const std::size_t saved_count = speculation_.count_saved_reports(position.report_count, *reports);
  for (std::size_t index = 0; index < saved_count; ++index) add_saved_report();
  for (const Report& report : reports->subspan(saved_count)) {
    speculation_.discard_reports();
    const ReportInput input = session_->get_orders().identify_report(
        report, get_delivery_time(position.report_count, report.timestamp, position.last_delivery_time));
    session_->add_entry(input);
    log_.add_report(input);
  }
  if (!log_.matches_reply(reply)) throw HaltError(HaltCause::kAdapter, "{}", kAlteredReplyReason);
  const bool had_orders = log_.get_first_unanswered_order() != nullptr;
  log_.finish_exchange(reply);
  next_report_time_ = reply.next_report_time;
  save_reports({}, reply);
  speculation_.accept_forecast(reply.forecast.reports.size(), reply.forecast.end_time);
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
  if (checkpoint.slice_index >= feed_slice) {
    const bool starts_predictor = is_predictor_due();
    session_->write_checkpoint_if_due(feed_slice, *uncommitted_checkpoint_, starts_predictor);
    if (starts_predictor) start_predictor();
  }
  log_.set_checkpoint(std::move(checkpoint));
  uncommitted_checkpoint_.reset();
  is_at_checkpoint_ = true;
  // The previous checkpoint's slice may be released only when no recovery can return to it.
  retain_slices(log_.get_checkpoint().slice_index);
}

// Saves new_reports and those that `reply` expects after them, and returns true, unless they are saved already.
bool VenueClient::save_reports(std::span<const Report> new_reports, const ExchangeReply& reply) {
  const std::span predicted_reports = reply.get_predicted_reports();
  const std::span expected_reports = predicted_reports.empty() ? std::span(reply.forecast.reports) : predicted_reports;
  std::uint64_t report_count = log_.get_position().report_count;
  if (speculation_.count_saved_reports(report_count, new_reports, expected_reports) ==
      new_reports.size() + expected_reports.size())
    return false;
  speculation_.begin_reports(report_count);
  Timestamp delivery_time = log_.get_position().last_delivery_time;
  for (const std::span<const Report> reports : {new_reports, expected_reports}) {
    for (const Report& report : reports) {
      delivery_time = get_delivery_time(report_count++, report.timestamp, delivery_time);
      speculation_.add_report(report, delivery_time, session_->get_orders());
    }
  }
  if (is_bug_planted("unsaved_forecast") || (is_bug_planted("unsaved_prediction") && is_predicting())) return true;
  session_->add_entry(speculation_.get_entry());
  return true;
}

void VenueClient::add_saved_report() {
  const ReportInput& input = speculation_.take_report();
  LOMOND_CHECK(
      !is_predicting() || input == session_->get_orders().identify_report(input.report, input.get_delivery_time()),
      "the prediction has client_order_id={} for token {}", input.client_order_id, input.report.token);
  session_->add_saved_report(input);
  log_.add_report(input);
}

bool VenueClient::confirm_forecast_report() {
  if (!speculation_.has_forecast_report()) return false;
  // next_report_time_ is only a lower bound, so the report may not be due yet.
  if (speculation_.get_forecast_time() == next_report_time_) {
    add_saved_report();
    forecast_policy_.record_passive_reports(1);
  }
  next_report_time_ = speculation_.get_forecast_time();
  return true;
}

}  // namespace lomond
