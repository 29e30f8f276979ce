#include "adapters/checks/venue_audit.h"

#include <map>

#include "adapters/session/local_venue.h"
#include "base/counters.h"
#include "runtime/delivery/order_timing.h"
#include "runtime/stream/halt_error.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// The venue normally gets one batch per slice. This bounds the memory for a slice with more orders.
constexpr std::size_t kMaxAuditBatchSize = 1 << 14;

// Also the audit's checkpoint, which kRecoveryStateVersion covers.
struct AuditState {
  bool is_finished = false;     // The session ended with on_stop.
  Timestamp arrival_bound = 0;  // No order that is not yet in `orders` arrives earlier.
  VenueCheckpoint venue;
  std::vector<TimedOrder> orders;  // Not yet given to the venue.
  // Wall clock: orders with their earliest possible arrival times, and stamps, until each has its counterpart.
  std::vector<TimedOrder> unstamped_orders;
  std::vector<Timestamp> arrival_stamps;
  // The reports that follow the equal ones.
  std::vector<ReportInput> saved_reports;
  std::vector<ReportInput> expected_reports;
  SessionDecoder decoder;
};

template <typename Type>
void erase_prefix(std::vector<Type>& values, std::size_t count) {
  values.erase(values.begin(), values.begin() + static_cast<std::ptrdiff_t>(count));
}

class VenueAuditor {
 public:
  VenueAuditor(const AuditedSession& session, SliceSource& slices)
      : audit_(session.audit),
        source_(*session.source),
        is_stamped_(audit_.config.has_stamps()),
        slices_(slices),
        timing_(audit_.config),
        venue_(audit_.config, slices) {
    if (audit_.writer != nullptr && !audit_.writer->get_checkpoint().empty()) {
      state_ = decode_value<AuditState>(audit_.writer->get_checkpoint());
      has_read_header_ = true;
      ++get_counter("audits_resumed");
    } else {
      state_.arrival_bound = state_.venue.watermark = audit_.config.strategy.start_time;
      state_.venue.slice_index = slices.find_slice(state_.venue.watermark);
    }
  }

  // The audit needs no earlier slice.
  SliceIndex get_slice_index() const { return state_.venue.slice_index; }

  // Returns nullopt if the audit continues in the next slice.
  std::optional<CheckResult> audit_slice() try {
    const SliceInfo slice = slices_.get_slice(get_slice_index()).info;
    if (!std::exchange(has_read_header_, true) && !source_.read_record())
      return CheckAborted{"the session has not started"};
    while (slice.is_last || (slice.end_time > state_.arrival_bound && !state_.is_finished)) {
      if (is_at_end_) return finish_audit(slice);
      if (state_.orders.size() >= kMaxAuditBatchSize) match_orders(state_.arrival_bound);
      // The reports after a mismatch show whether one was dropped, repeated or reordered.
      if (has_mismatch_ && state_.expected_reports.size() >= ReportMismatch::kMaxReportCount) return make_mismatch();
      read_record();
    }
    match_orders(slice.end_time);
    if (audit_.writer != nullptr &&
        get_slice_index() / audit_.checkpoint_slices != slice.index / audit_.checkpoint_slices)
      audit_.writer->write_checkpoint(encode_value(state_));
    raise_arrival_bound(state_.venue.watermark);
    return std::nullopt;
  } catch (const HaltError& error) {
    return CheckAborted{error.what()};
  }

 private:
  void read_record() {
    const std::optional<ByteSpan> record = source_.read_record();
    is_at_end_ = !record;
    if (is_at_end_) {
      // No further order follows, so the venue can run as far as the session has reports.
      for (const ReportInput& saved : state_.saved_reports) raise_arrival_bound(saved.report.timestamp);
      return;
    }
    for (Decoder decoder(*record); !decoder.is_at_end();) {
      state_.decoder.decode_entry(decoder, entry_);
      add_entry(entry_);
    }
    if (is_stamped_) stamp_orders();
  }

  void add_entry(const SessionEntry& entry) {
    std::visit(
        Overloaded{[&](const Output& output) { add_output(output); },
                   [&](const ReportInput& report) { state_.saved_reports.push_back(report); },
                   [&](const ArrivalStamp& stamp) { state_.arrival_stamps.push_back(stamp.time); },
                   // Moves the audit of an idle session on. add_order checks that no order precedes the watermark.
                   [&](const VenueCheckpoint& checkpoint) { raise_arrival_bound(checkpoint.watermark); },
                   [&](const SessionEnd& end) { state_.is_finished = !end.halt; }, [](const auto&) {}},
        entry);
  }

  void add_output(const Output& output) {
    const auto* order = std::get_if<OrderOutput>(&output.command);
    if (order == nullptr) return;
    if (is_stamped_) return state_.unstamped_orders.push_back({output.time + 1, order->message});
    add_order({timing_.get_arrival_time(state_.venue.order_count, output.time, state_.venue.last_arrival_time),
               order->message});
  }

  // A stamp that violates causality or FIFO order is raised here, and reported by the check of the stamps.
  void stamp_orders() {
    const std::size_t count = std::min(state_.unstamped_orders.size(), state_.arrival_stamps.size());
    for (std::size_t index = 0; index < count; ++index) {
      const TimedOrder& order = state_.unstamped_orders[index];
      add_order({std::max({order.arrival_time, state_.arrival_stamps[index], state_.venue.last_arrival_time}),
                 order.message});
    }
    erase_prefix(state_.unstamped_orders, count);
    erase_prefix(state_.arrival_stamps, count);
  }

  void add_order(const TimedOrder& order) {
    if (order.arrival_time < state_.venue.watermark) {
      throw HaltError(HaltCause::kAdapter, "order message {} has arrival_time={}, before the session's watermark={}",
                      state_.venue.order_count, order.arrival_time, state_.venue.watermark);
    }
    state_.orders.push_back(order);
    ++state_.venue.order_count;
    state_.venue.last_arrival_time = order.arrival_time;
    raise_arrival_bound(order.arrival_time);
  }

  void raise_arrival_bound(Timestamp time) { state_.arrival_bound = std::max(state_.arrival_bound, time); }

  // Gives the venue the orders that arrive up to `watermark`.
  void match_orders(Timestamp watermark) {
    VenueCheckpoint& position = state_.venue;
    const std::span orders(state_.orders.begin(),
                           std::ranges::upper_bound(state_.orders, watermark, {}, &TimedOrder::arrival_time));
    const ExchangeReply& reply = *venue_.exchange_orders({has_venue_started_ ? nullptr : &position, orders, watermark});
    has_venue_started_ = true;
    erase_prefix(state_.orders, orders.size());
    position.watermark = watermark;
    position.slice_index = reply.slice_index;
    position.state = reply.state;
    for (const Report& report : reply.reports) {
      position.last_delivery_time =
          timing_.get_delivery_time(position.report_count++, report.timestamp, position.last_delivery_time);
      state_.expected_reports.push_back({report, position.last_delivery_time - report.timestamp});
    }
    compare_reports();
  }

  void compare_reports() {
    const auto [saved, expected] = std::ranges::mismatch(
        state_.saved_reports, state_.expected_reports, [&](const ReportInput& left, const ReportInput& right) {
          return left.report == right.report && (is_stamped_ || left.delay == right.delay);
        });
    has_mismatch_ = saved != state_.saved_reports.end() && expected != state_.expected_reports.end();
    const auto equal_count = static_cast<std::size_t>(saved - state_.saved_reports.begin());
    erase_prefix(state_.saved_reports, equal_count);
    erase_prefix(state_.expected_reports, equal_count);
  }

  CheckResult finish_audit(const SliceInfo& slice) {
    if (state_.is_finished) raise_arrival_bound(slice.end_time);
    match_orders(state_.arrival_bound);
    if (state_.saved_reports.empty() && state_.expected_reports.empty()) return CheckPassed{};
    return make_mismatch();
  }

  ReportMismatch make_mismatch() const {
    ReportMismatch mismatch{state_.venue.report_count - state_.expected_reports.size(), state_.expected_reports};
    mismatch.reports.resize(std::min(mismatch.reports.size(), ReportMismatch::kMaxReportCount));
    return mismatch;
  }

  const VenueAudit& audit_;
  RecordSource& source_;
  const bool is_stamped_;
  SliceSource& slices_;
  OrderTiming timing_;
  LocalVenue venue_;
  AuditState state_;
  SessionEntry entry_;
  bool has_read_header_ = false;
  bool is_at_end_ = false;  // Of the stream.
  bool has_venue_started_ = false;
  bool has_mismatch_ = false;
};

}  // namespace

CheckResult run_venue_audit(const VenueAudit& audit, RecordSource& source, SliceSource& slices) {
  return run_venue_audits(std::array{AuditedSession{audit, &source}}, slices).front();
}

std::vector<CheckResult> run_venue_audits(std::span<const AuditedSession> sessions, SliceSource& slices) {
  std::vector<CheckResult> results(sessions.size());
  std::map<std::size_t, VenueAuditor> auditors;  // The unfinished ones, by index in `sessions`.
  for (std::size_t index = 0; index < sessions.size(); ++index) auditors.try_emplace(index, sessions[index], slices);
  while (!auditors.empty()) {
    const auto next =
        std::ranges::min_element(auditors, {}, [](const auto& entry) { return entry.second.get_slice_index(); });
    slices.release_slices(next->second.get_slice_index());
    if (std::optional<CheckResult> result = next->second.audit_slice()) {
      results[next->first] = std::move(*result);
      auditors.erase(next);
    }
  }
  return results;
}

}  // namespace lomond
