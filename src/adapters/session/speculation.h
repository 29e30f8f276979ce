// What a session has saved ahead: the reports that follow if it sends exactly the assumed orders. A prediction supplies
// such orders, and otherwise none is assumed. The reports may come from the venue's forecast or from a local venue.
// It performs no I/O.
#pragma once

#include "adapters/prediction/prediction_tracker.h"

namespace lomond {

class Speculation {
 public:
  // Takes each entry of the session's stream, in recovery.
  void recover_entry(const SessionEntry& entry, const OrderTracker& open_orders);

  // Both discard the saved reports. The second throws HaltError if an earlier worker may have followed the prediction.
  void start_prediction(PredictionMode mode, SavedPrediction prediction, const OrderTracker& open_orders);
  void withdraw_prediction();
  const PredictionTracker& get_prediction() const { return prediction_; }
  // Whether a restarted worker may rely on the prediction, so that its orders and timers need no commit of their own.
  bool is_reproducible() const { return mode_.is_reproducible; }
  // An order that was not assumed voids the saved reports.
  void confirm_order(const PredictedOrder& order);
  void confirm_watermark(Timestamp watermark) { prediction_.confirm_watermark(watermark); }

  // Returns the length of the saved prefix of `reports` and then later_reports, which follow the first report_count.
  // Throws HaltError if they contradict a report that an earlier worker may have delivered.
  std::size_t count_saved_reports(std::uint64_t report_count, std::span<const Report> reports,
                                  std::span<const Report> later_reports = {}) const;
  // Starts a new list of saved reports, which follow the first report_count.
  void begin_reports(std::uint64_t report_count);
  void add_report(const Report& report, Timestamp delivery_time, const OrderTracker& open_orders);
  // The SavedForecast of that list.
  const SessionEntry& get_entry() const { return entry_; }
  // Requires a saved report. The result is valid until the next begin_reports.
  const ReportInput& take_report() { return get_forecast().reports[taken_count_++]; }
  // Requires a saved report.
  Timestamp get_next_delivery_time() const { return get_untaken_reports().front().get_delivery_time(); }
  void discard_reports();
  // Whether an earlier worker may have delivered saved reports after the first report_count.
  bool has_recovered_reports(std::uint64_t report_count) const { return report_count < recovered_report_count_; }

  // The venue itself has forecast the next `count` saved reports, and no other before end_time.
  void accept_forecast(std::size_t count, Timestamp end_time);
  bool has_forecast_report() const { return taken_count_ < forecast_end_index_; }
  // Of the next report that the venue has forecast, or that forecast's end.
  Timestamp get_forecast_time() const {
    return has_forecast_report() ? get_forecast().reports[taken_count_].report.timestamp : forecast_end_time_;
  }

 private:
  SavedForecast& get_forecast() { return *std::get_if<SavedForecast>(&entry_); }
  const SavedForecast& get_forecast() const { return *std::get_if<SavedForecast>(&entry_); }
  std::span<const ReportInput> get_untaken_reports() const {
    return std::span(get_forecast().reports).subspan(taken_count_);
  }

  std::size_t taken_count_ = 0;
  std::size_t forecast_end_index_ = 0;
  Timestamp forecast_end_time_ = 0;
  std::uint64_t recovered_report_count_ = 0;  // An earlier worker may have delivered this many reports.
  SessionEntry entry_ = SavedForecast{};
  PredictionTracker prediction_;
  PredictionMode mode_;
  bool is_binding_ = false;  // An earlier worker may have followed the prediction further than the stream shows.
};

}  // namespace lomond
