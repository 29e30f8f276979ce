// What a session has exchanged with the venue since its last checkpoint, from which a venue is restored. Strategies and
// outside clients share it. It performs no I/O.
#pragma once

#include "adapters/session/venue_link.h"

namespace lomond {

inline constexpr std::string_view kAlteredReplyReason = "the host saved other reports than the venue sent";

class VenueLog {
 public:
  explicit VenueLog(Timestamp start_time) { set_checkpoint({.watermark = start_time}); }

  // An arrival_time of kNever awaits stamp_next_order.
  // expects_report is false if the venue will certainly ignore the order.
  void add_order(const TimedOrder& order, bool expects_report = true);
  void stamp_next_order(Timestamp arrival_time);
  void add_report(const ReportInput& input);
  void set_checkpoint(VenueCheckpoint checkpoint);
  // Where a session without a checkpoint starts.
  void set_first_slice(SliceIndex index) { checkpoint_.slice_index = index; }

  // Returns the unanswered orders, or the checkpoint and all later orders if the venue does not have the session. The
  // result is valid until the log changes.
  ExchangeRequest make_request(Timestamp watermark, ForecastLimits forecast_limits = {}) const;
  // A reply repeats the reports that were taken from a forecast, and after a restore all since the checkpoint. Returns
  // the others, or nullopt if the repeated ones differ.
  std::optional<std::span<const Report>> find_new_reports(const ExchangeReply& reply) const;
  // Both follow add_report for each new report of the reply. The first returns whether exactly those were added.
  bool matches_reply(const ExchangeReply& reply) const;
  void finish_exchange(const ExchangeReply& reply);
  void require_restore() { is_restored_ = false; }

  // Requires that all orders are answered.
  VenueCheckpoint make_checkpoint(SliceIndex slice_index, Bytes state) const;
  const VenueCheckpoint& get_checkpoint() const { return checkpoint_; }
  // The current counts and times, without a state.
  const VenueCheckpoint& get_position() const { return position_; }
  bool has_unstamped_order() const { return unstamped_count_ > 0; }
  const TimedOrder* get_first_unanswered_order() const {
    return answered_count_ < orders_.size() ? &orders_[answered_count_] : nullptr;
  }
  // The first unanswered order that may get a report.
  const TimedOrder* get_first_awaited_order() const {
    return settled_count_ < orders_.size() ? &orders_[settled_count_] : nullptr;
  }

 private:
  struct ReportPosition {
    std::uint64_t count = 0;
    std::uint64_t digest = 0;  // Since the checkpoint.
  };

  ReportPosition get_reply_start() const {
    return is_restored_ ? last_reply_end_ : ReportPosition{checkpoint_.report_count};
  }

  VenueCheckpoint checkpoint_;
  VenueCheckpoint position_;
  std::vector<TimedOrder> orders_;  // Since the checkpoint.
  std::size_t answered_count_ = 0;
  std::size_t settled_count_ = 0;  // The answered orders, and those without a report that directly follow.
  std::size_t unstamped_count_ = 0;
  std::uint64_t report_digest_ = 0;  // Since the checkpoint.
  ReportPosition last_reply_end_;
  bool is_restored_ = false;
};

}  // namespace lomond
