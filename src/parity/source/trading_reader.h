// Reads a session's reports and outputs in time order, without the feed unless it has a compute_delay.
#pragma once

#include <deque>

#include "parity/source/arrival_stamp_reader.h"
#include "parity/source/event_reader.h"
#include "parity/source/order_ledger.h"
#include "parity/source/session_scan.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

class TradingReader {
 public:
  // Requires that `session` has a header.
  explicit TradingReader(const SessionScan& session);
  TradingReader(const TradingReader&) = delete;
  TradingReader& operator=(const TradingReader&) = delete;

  // Returns the next event, valid until the next call, or nullptr at the end. A report precedes the outputs that have
  // its delivery time. Reports have no event_index, and include those that were saved but never delivered. Throws
  // Error for a damaged stream.
  const SessionEvent* read_event();

  // Returns the next event that satisfies `predicate`, or nullptr.
  const SessionEvent* find_event(const auto& predicate) {
    const SessionEvent* event = read_event();
    while (event != nullptr && !predicate(*event)) event = read_event();
    return event;
  }

  // Before the first event: omits the reports that `halt` left undelivered, whose number depends on batching.
  void omit_undelivered_reports(const Halt& halt) { max_report_count_ = halt.report_count.value_or(UINT64_MAX); }
  // After the last event of a halted session: makes read_event return a final report for each open order, at the time
  // of that event, and returns their count. No stream holds these reports.
  std::size_t add_halt_reports();

  const OrderLedger& get_ledger() const { return ledger_; }

 private:
  bool is_next_event_known() const;
  void read_entry();
  Timestamp read_delivery_time(const ReportInput& report);
  const SessionEvent* take_report();
  const SessionEvent* take_output();

  std::optional<ArrivalStampReader> stamps_;
  std::unique_ptr<EventReader> inputs_;  // With a compute_delay, the time of a report depends on the feed.
  Timestamp last_input_time_ = 0;
  OrderTiming timing_;
  std::unique_ptr<RecordSource> source_;
  SessionReader reader_;
  OrderLedger ledger_;
  std::deque<ReportInput> reports_;
  std::deque<Output> outputs_;
  std::deque<OrderAttribution> attributions_;
  std::uint64_t max_report_count_ = UINT64_MAX;
  bool is_at_end_ = false;
  std::uint64_t report_count_ = 0;
  std::uint64_t order_count_ = 0;
  Timestamp last_arrival_time_ = 0;
  SessionEvent event_;
};

// Reads only the reports that the exports have.
class DeliveredTradingReader : public TradingReader {
 public:
  explicit DeliveredTradingReader(const SessionScan& session) : TradingReader(session) {
    if (const Halt* halt = session.get_halt()) omit_undelivered_reports(*halt);
  }
};

}  // namespace lomond
