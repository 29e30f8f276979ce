// A strategy session's exchanges with the venue, as a state machine: begin_exchange and the handlers change the
// pending step, and only complete_steps waits. See journal/decisions/overlapped-commit.md and
// journal/decisions/predicted-orders.md.
#pragma once

#include "adapters/prediction/prediction_reader.h"
#include "adapters/session/forecast_policy.h"
#include "adapters/session/speculation.h"
#include "adapters/session/venue_log.h"
#include "runtime/session.h"

namespace lomond {

// What a session waits for. A commit and an exchange can be in flight together, and complete in either order.
struct SessionStep {
  bool needs_commit = false;
  std::optional<ExchangeRequest> request;
  bool is_serial = false;  // The request is sent only after the commit.
};

class VenueClient : public SessionDriver {
 public:
  void attach_session(Session& session) override;
  void recover_entry(const SessionEntry& entry) override;
  void handle_order(Timestamp send_time, const OrderOutput& order) override;
  bool is_timer_saved(const TimerOutput& timer) const override {
    return speculation_.is_reproducible() && speculation_.get_prediction().has_timer(timer);
  }

  // Each exchange first runs on `venue`, whose reports commit while the orders travel. Only the venue's own
  // reports are delivered; those that differ from the saved ones need another commit. Requires virtual time.
  void set_local_venue(VenueLink& venue) { local_venue_ = &venue; }
  // The reports of the orders that `reader` predicts commit ahead of their steps. It may be null. Requires virtual
  // time.
  void set_prediction_reader(std::unique_ptr<PredictionReader> reader) { prediction_reader_ = std::move(reader); }

 protected:
  VenueClient(const SessionConfig& config, VenueLink& link);

  // Of the next order; kNever if the venue stamps it.
  virtual Timestamp get_arrival_time(Timestamp send_time) const = 0;
  virtual Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time,
                                      Timestamp previous_delivery_time) const = 0;
  // The slice at which the session's venue starts.
  virtual SliceIndex get_first_slice() const = 0;
  // The journal slice that contains the feed's position.
  virtual SliceIndex get_feed_slice() const = 0;
  // Keeps the venue's slices from `index` on.
  virtual void retain_slices(SliceIndex index) = 0;

  // Returns the forecast_limits for an exchange that the session needs at `time`.
  ForecastLimits plan_forecast(Timestamp time);
  // Makes the pending step send the unanswered orders. Its reply adds the new reports to the session. The step
  // also commits the local venue's reports, if the first is delivered by due_time.
  void begin_exchange(Timestamp watermark, ForecastLimits forecast_limits = {}, Timestamp due_time = kNever);
  // Makes the pending step save the next predicted orders and have them matched. Returns false if none are due.
  bool begin_prediction();
  void request_commit() { step_.needs_commit = true; }
  // Performs the pending step and those that follow from it.
  void complete_steps();
  // Takes the report at next_report_time_ from the last reply's forecast, or returns false if that has ended or an
  // order has voided it. Requires that no order can arrive by next_report_time_.
  bool confirm_forecast_report();

  Session* session_ = nullptr;
  VenueLog log_;
  Timestamp next_report_time_;

 private:
  void add_order(const PredictedOrder& order, bool expects_report);
  bool has_pending_final_report(ClientOrderId client_order_id) const;
  void handle_reply(const ExchangeReply& reply);
  void handle_lost_session(const ExchangeRequest& request);
  void handle_commit();
  bool is_predictor_due() const;
  void start_predictor();
  void withdraw_prediction();
  void set_request(Timestamp watermark, ForecastLimits forecast_limits, bool is_prediction_new = false);
  void save_local_reports(Timestamp due_time);
  bool save_reports(std::span<const Report> new_reports, const ExchangeReply& reply);
  void add_saved_report();
  bool is_predicting() const { return speculation_.get_prediction().is_active(); }

  VenueLink& link_;
  VenueLink* local_venue_ = nullptr;
  bool is_local_venue_behind_ = false;
  bool is_at_checkpoint_ = false;  // No exchange has followed the last one.
  std::unique_ptr<PredictionReader> prediction_reader_;
  SessionStep step_;
  ForecastPolicy forecast_policy_;
  Speculation speculation_;  // Its reports follow the log's last one.
  std::optional<SessionEntry> uncommitted_checkpoint_;
};

}  // namespace lomond
