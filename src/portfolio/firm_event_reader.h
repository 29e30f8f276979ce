// Reads the changes of one session's orders and position, in the venue's time order and in bounded memory.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "runtime/stream/session_reader.h"

namespace lomond {

// The symbols that several sessions can trade.
struct SharedSymbols {
  bool is_all = false;
  boost::unordered_flat_set<std::uint64_t> symbol_bits;

  bool has_symbol(Symbol symbol) const { return is_all || symbol_bits.contains(symbol.get_bits()); }
};

struct FirmEvent {
  enum class Kind : std::uint8_t {
    kEntry,    // An order is accepted or replaced.
    kRemoval,  // An order that could rest is final or replaced.
    kFill,
  };

  Timestamp time = 0;
  Timestamp arrival_time = 0;  // The order's time priority.
  ClientOrderId client_order_id = 0;
  std::uint64_t report_sequence = 0;
  Symbol symbol;  // Only a fill can have one that is not shared.
  std::uint32_t strategy_index = 0;
  std::uint32_t limit_price = 0;
  std::uint32_t price = 0;   // Of a fill.
  std::uint32_t shares = 0;  // Open at an entry, or filled.
  Kind kind = Kind::kFill;
  Side side = Side::kBuy;
  char liquidity_flag = ' ';
  bool can_rest = false;

  Quantity get_signed_shares() const { return side == Side::kBuy ? Quantity{shares} : -Quantity{shares}; }
  std::uint64_t compute_hash(std::uint64_t seed) const;
};

// It has the reports that `export` has. Members throw Error if the stream is damaged or has no end.
class FirmEventReader {
 public:
  // With is_running, the horizon also advances while the session has no events, which rests on two assumptions. If a
  // halt or a recomputation breaks one, the reader throws Error.
  FirmEventReader(JournalStore& store, std::string stream, std::uint32_t strategy_index, bool is_running);

  const SessionConfig& get_config() const { return header_.config; }
  // Nullopt unless the session finished and has a P&L. Requires that all events were taken.
  std::optional<Money> get_profit() const { return profit_; }

  // Reads until needs_events is false.
  void fill_buffer(const SharedSymbols& symbols, std::size_t min_count, Timestamp end_time);
  // Every event before this time is buffered or taken; kNever at the end.
  Timestamp get_horizon() const { return is_at_end_ ? kNever : std::max(time_, idle_horizon_); }
  // False if the horizon has reached end_time, or has passed the first of at least min_count events.
  bool needs_events(std::size_t min_count, Timestamp end_time) const {
    return get_horizon() < end_time && (events_.size() < min_count || events_.front().time >= get_horizon());
  }

  void take_events(Timestamp end_time, const auto& consume_event) {
    for (; !events_.empty() && events_.front().time < end_time; events_.pop_front()) consume_event(events_.front());
  }

 private:
  void read_entry(const SharedSymbols& symbols);
  void end_session(const SharedSymbols& symbols, const SessionEnd& end);
  void deliver_reports(const SharedSymbols& symbols, std::uint64_t report_count);
  void add_report(const SharedSymbols& symbols, const ReportInput& input);
  void remove_order(const FirmEvent& entry, Timestamp time);

  std::string stream_;
  std::uint32_t strategy_index_;
  bool is_running_;
  std::unique_ptr<RecordSource> source_;
  SessionReader reader_;
  SessionHeader header_;
  std::deque<ReportInput> undelivered_reports_;  // A halt can still void them.
  std::uint64_t delivered_count_ = 0;
  std::uint64_t max_delivered_count_ = UINT64_MAX;  // At the next frontier.
  Timestamp time_ = 0;                              // Of the last delivered report.
  Timestamp idle_horizon_ = 0;
  boost::unordered_flat_map<ClientOrderId, FirmEvent> open_orders_;  // Their entries, with the open shares.
  std::deque<FirmEvent> events_;
  std::optional<Money> profit_;
  bool is_at_end_ = false;
};

}  // namespace lomond
