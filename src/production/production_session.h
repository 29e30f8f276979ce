// One login's real orders and reports, in the venue's time order.
#pragma once

#include <map>

#include "production/capture/order_capture.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

struct ProductionOrder {
  OrderOutput output;
  ClientToken token;
  ClientOrderLabel label;
  // On the capture's clock. Absent if the order got no answer, so that its arrival time is an estimate.
  std::optional<Timestamp> send_time;
  std::optional<char> reject_reason;  // Of an Enter Order that the real venue rejected.
};

// The tape has the order under another reference from now on, or under none.
struct ReferenceChange {
  std::uint64_t ended_reference = 0;
  std::uint64_t new_reference = 0;
  Symbol symbol;
  Side side = Side::kBuy;
  std::uint32_t price = 0;    // 0 if unknown.
  bool is_displayed = false;  // The tape must have new_reference if the order rests.
  bool is_day_order = false;
};

struct ProductionReport {
  ReportInput input;
  Timestamp receive_time = 0;  // Both are on the capture's clock.
  Timestamp login_time = 0;
  bool is_final = false;
  bool is_unsolicited = false;  // A Canceled that answers no Cancel.
};

struct ProductionEvent {
  Timestamp time = 0;
  std::variant<ProductionOrder, ProductionReport, ReferenceChange> content;
};

// How often something occurred that the venue does not model.
struct UnmodelledUse {
  std::uint64_t count = 0;
  Timestamp first_time = 0;
};

// The least differences between the capture's clock and the venue's.
struct ClockBounds {
  Duration min_order_difference = INT64_MAX;   // Arrival time - send time.
  Duration min_report_difference = INT64_MAX;  // Receive time - venue time.
};

struct ProductionSession {
  CapturedLogin login;
  Path events_path;  // A spool of ProductionEvent.
  std::vector<Symbol> symbols;
  std::uint64_t order_message_count = 0;
  std::uint64_t report_count = 0;
  std::uint64_t duplicate_count = 0;  // Resent messages.
  std::uint64_t lost_count = 0;       // Messages that had no answer and no effect, and are omitted.
  std::map<std::string, UnmodelledUse> unmodelled_uses;
  ClockBounds clock_bounds;
  Timestamp first_order_time = 0;
  Timestamp last_event_time = 0;
};

// Finds each order's answer, whose timestamp is its arrival time, and numbers the tokens as a gateway does. Throws
// InputError for a malformed message, or a report of an order that the capture lacks.
ProductionSession pair_messages(const CapturedLogin& login);

}  // namespace lomond
