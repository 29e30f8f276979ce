// The greatest values of a session, such as its position, and where each first exceeded its limit.
#pragma once

#include <deque>

#include "parity/source/order_ledger.h"
#include "parity/source/trading_profile.h"

namespace lomond {

struct Peak {
  struct Breach {
    Symbol symbol;
    std::optional<SessionEvent> event;  // Absent for a starting position.
    std::string path;                   // Of the session that has the event.
  };

  std::optional<Quantity> limit;
  Quantity magnitude = 0;
  std::optional<Breach> first_breach;

  // make_breach is called only for the first value whose magnitude exceeds the limit.
  void add_value(Quantity value, const auto& make_breach) {
    if (std::abs(value) <= magnitude) return;
    magnitude = std::abs(value);
    if (limit && magnitude > *limit && !first_breach) first_breach = make_breach();
  }
};

// One Peak for each symbol.
struct SymbolPeaks {
  Quantity magnitude = 0;                                // The greatest of them.
  boost::unordered_flat_map<std::uint64_t, Peak> peaks;  // By Symbol::get_bits.

  // get_limit is called once per symbol.
  void add_value(Symbol symbol, Quantity value, const auto& get_limit, const auto& make_breach) {
    const auto [entry, is_new] = peaks.try_emplace(symbol.get_bits());
    if (is_new) entry->second.limit = get_limit();
    entry->second.add_value(value, make_breach);
    magnitude = std::max(magnitude, entry->second.magnitude);
  }
};

// Counts open orders as the strategy sees them: from the submission to the delivery of the final report. It takes
// entries in the order of the stream, in which a report can precede outputs that precede its delivery.
class OpenOrderCounter {
 public:
  // Also adds each entry to `profile`.
  explicit OpenOrderCounter(TradingProfile& profile) : profile_(profile) {}

  void add_report(const ReportInput& report) {
    undelivered_reports_.push_back(report);
    profile_.add_report(report);
  }

  // Returns the count after the order message. A report precedes the outputs that have its delivery time.
  Quantity add_order(Timestamp send_time, const OrderOutput& order) {
    while (!undelivered_reports_.empty() && undelivered_reports_.front().get_delivery_time() <= send_time) {
      ledger_.apply_report(undelivered_reports_.front());
      undelivered_reports_.pop_front();
    }
    const std::optional<OrderTerms> terms = ledger_.apply_order(order);
    profile_.add_order(send_time, order.message, terms, ledger_.get_working_order_count());
    return static_cast<Quantity>(ledger_.get_open_order_count());
  }

 private:
  TradingProfile& profile_;
  OrderLedger ledger_;
  std::deque<ReportInput> undelivered_reports_;
};

}  // namespace lomond
