// The part of a session's driver that talks to the venue: numbering, checkpoints, and resending after a failure.
#pragma once

#include "adapters/venue_link.h"
#include "base/planted_bug.h"
#include "runtime/session.h"

namespace lomond {

class VenueClient : public SessionDriver {
 public:
  void attach_session(Session& session) override;
  void recover_entry(const SessionEntry& entry) override;
  void handle_order(Timestamp send_time, const OrderMessage& message) override;

 protected:
  VenueClient(const SessionConfig& config, VenueLink& link);

  // Of the next order; kNever if the venue stamps it.
  virtual Timestamp get_arrival_time(Timestamp send_time) const = 0;
  // Of the next report.
  virtual Timestamp get_delivery_time(Timestamp venue_time) const = 0;

  // The slice at which the session's venue starts.
  virtual SliceIndex get_first_slice() const = 0;
  // The journal slice that contains the feed's position.
  virtual SliceIndex get_feed_slice() const = 0;
  // Keeps the venue's slices from `index` on.
  virtual void retain_slices(SliceIndex index) = 0;

  // Sends the unanswered orders and adds the new reports to the session.
  void exchange_orders(Timestamp promise, Duration forecast_duration = 0);
  // Takes the report at next_report_time_ from the last exchange's forecast, or returns false if that has ended.
  // Requires that no order has been sent since, and that none can arrive by next_report_time_.
  bool confirm_forecast_report();
  const TimedOrder* get_first_unanswered_order() const {
    return answered_count_ < orders_.size() ? &orders_[answered_count_] : nullptr;
  }

  Session* session_ = nullptr;
  VenueCheckpoint position_;  // Current counts and times, without a state.
  Timestamp next_report_time_;

 private:
  struct ReportPosition {
    std::uint64_t count = 0;
    std::uint64_t digest = 0;  // Since the checkpoint.
  };

  void count_report(const ReportInput& input);
  ReportInput identify_next_report(const Report& report) const;
  void save_forecast(const ReportForecast& forecast);
  void stamp_next_order(Timestamp arrival_time);
  void set_checkpoint(VenueCheckpoint checkpoint);
  std::span<const Report> skip_repeated_reports(std::span<const Report> reports, ReportPosition start) const;

  VenueLink& link_;
  VenueCheckpoint checkpoint_;
  std::vector<TimedOrder> orders_;  // Since the checkpoint.
  std::size_t answered_count_ = 0;
  std::uint64_t report_digest_ = 0;  // Since the checkpoint.
  ReportPosition last_reply_end_;
  std::vector<ReportInput> forecast_;  // Unconfirmed reports, latest first.
  Timestamp forecast_end_time_ = 0;
  bool is_synchronized_ = false;
  const bool has_unsaved_forecast_bug_ = is_bug_planted("unsaved_forecast");
};

}  // namespace lomond
