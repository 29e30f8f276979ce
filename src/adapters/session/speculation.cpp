#include "adapters/session/speculation.h"

#include "base/codec.h"
#include "base/counters.h"
#include "runtime/stream/halt_error.h"

namespace lomond {

void Speculation::recover_entry(const SessionEntry& entry, const OrderTracker& open_orders) {
  std::visit(Overloaded{[&](const ReportInput& input) {
                          const std::span reports = get_untaken_reports();
                          if (reports.empty() || reports.front() != input) return discard_reports();
                          take_report();
                        },
                        [&](const SavedForecast& forecast) {
                          begin_reports(forecast.report_count);
                          get_forecast().reports = forecast.reports;
                          recovered_report_count_ = forecast.report_count + forecast.reports.size();
                        },
                        [&](const PredictionMode& mode) { mode_ = mode; },
                        [&](const SavedPrediction& prediction) { start_prediction(mode_, prediction, open_orders); },
                        [](const auto&) {}},
             entry);
  is_binding_ = prediction_.is_active() && mode_.is_reproducible;
}

void Speculation::start_prediction(PredictionMode mode, SavedPrediction prediction, const OrderTracker& open_orders) {
  mode_ = mode;
  is_binding_ = false;
  prediction_.set_prediction(std::move(prediction), open_orders);
  discard_reports();
}

void Speculation::withdraw_prediction() {
  if (is_binding_) {
    throw HaltError(HaltCause::kNondeterminism,
                    "after a restart, the same inputs produced other orders than in the run that predicted them");
  }
  ++get_counter("failed_predictions");
  prediction_ = {};
  discard_reports();
}

void Speculation::confirm_order(const PredictedOrder& order) {
  forecast_end_index_ = 0;
  if (prediction_.is_active()) prediction_.confirm_order(order);
  if (!prediction_.is_active()) discard_reports();
}

std::size_t Speculation::count_saved_reports(std::uint64_t report_count, std::span<const Report> reports,
                                             std::span<const Report> later_reports) const {
  const std::span saved_reports = get_untaken_reports();
  const std::size_t max_count = std::min(saved_reports.size(), reports.size() + later_reports.size());
  for (std::size_t count = 0; count < max_count; ++count) {
    if (saved_reports[count].report ==
        (count < reports.size() ? reports[count] : later_reports[count - reports.size()]))
      continue;
    if (has_recovered_reports(report_count + count)) {
      throw HaltError(HaltCause::kVenue, "after a restart, the same orders did not reproduce the saved report {}",
                      report_count + count + 1);
    }
    ++get_counter("mispredicted_replies");
    return count;
  }
  return max_count;
}

void Speculation::begin_reports(std::uint64_t report_count) {
  get_forecast().report_count = report_count;
  get_forecast().reports.clear();
  taken_count_ = forecast_end_index_ = 0;
}

void Speculation::add_report(const Report& report, Timestamp delivery_time, const OrderTracker& open_orders) {
  get_forecast().reports.push_back(prediction_.is_active() && !open_orders.is_token_open(report.token)
                                       ? prediction_.identify_report(report, delivery_time)
                                       : open_orders.identify_report(report, delivery_time));
}

void Speculation::discard_reports() {
  begin_reports(0);
  recovered_report_count_ = 0;
}

void Speculation::accept_forecast(std::size_t count, Timestamp end_time) {
  forecast_end_index_ = taken_count_ + count;
  forecast_end_time_ = end_time;
}

}  // namespace lomond
