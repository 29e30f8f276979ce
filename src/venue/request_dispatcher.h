// Splits a session's commands into one request per instrument, and merges the results.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "venue/limits.h"
#include "venue/order_store.h"

namespace lomond {

struct SessionInstrument {
  Locate locate = 0;
  Overlay overlay;
  Timestamp due_time = kNever;  // A round with this target time or a later one may have reports.
  // The next reports of `overlay` that rounds have already taken from its forecast.
  std::uint32_t published_report_count = 0;
};

struct MergedReport {
  Timestamp timestamp;
  std::uint64_t cause;   // Phase, sequence and locate, from most to least significant.
  const Report* report;  // Reports that tie on the other fields are in one array, in their order.

  static std::uint64_t make_cause(ReportPhase phase, std::uint32_t sequence, Locate locate) {
    return static_cast<std::uint64_t>(phase) << 48 | std::uint64_t{sequence} << 16 | locate;
  }
  bool precedes_order(Timestamp arrival_time, std::uint32_t inbound_index) const {
    return std::pair(timestamp, cause) < std::pair(arrival_time, make_cause(ReportPhase::kInbound, inbound_index, 0));
  }
  auto operator<=>(const MergedReport&) const = default;
};

inline Report create_reject(const TimedOrder& order, char reason) {
  return {.type = ReportType::kRejected, .timestamp = order.arrival_time, .token = order.message.token, .code = reason};
}

// Owns the session's overlays. A round is begin_round(), the commands in arrival order, add_due_requests(), matching
// and check_results() until no request remains, and finish_round(). Unless it reaches the end of its slice, it touches
// only the instruments that have commands or reports.
class RequestDispatcher {
 public:
  // `instruments` comes from save_instruments().
  explicit RequestDispatcher(std::vector<SessionInstrument> instruments = {});

  // Appends the encoded vector of the instruments with a non-empty overlay, in locate order. Requires that no round is
  // in progress.
  void save_instruments(Bytes& output) const;
  // Requires that the last round reached the end of the previous slice.
  void begin_slice();
  void set_starting_position(Locate locate, Quantity position);

  void begin_round(const SliceInfo& slice, const VenueLimits& limits, bool marks_short_sales);
  // Matching a command is linear in the orders of its request, so a burst takes several rounds.
  bool is_round_full() const { return is_round_full_; }
  void add_enter(const MatchCommand& command, Locate locate);
  // Adds a Replace or a Cancel, unless its order is known not to be live.
  void add_amendment(const MatchCommand& command);
  // Answers an Enter without a request.
  void add_reject(const MatchCommand& command, char reason);
  void add_due_requests(Timestamp target_time, ForecastLimits forecast_limits);
  std::span<MatchRequest> get_requests() {
    return std::span(requests_).first(requested_instruments_.size()).subspan(checked_count_);
  }
  std::span<MatchResult> get_results() {
    return std::span(results_).first(requested_instruments_.size()).subspan(checked_count_);
  }
  // Leaves the requests that need more orders of their OrderStore and must be matched again.
  void check_results();
  // Returns the round's reports in canonical order; valid until the next round begins.
  std::span<const MergedReport> finish_round();

  // Returns the least due_time.
  Timestamp find_next_due_time();
  // Lowers end_time to where every instrument's forecast reaches, and returns the reports before it in canonical
  // order. They are valid until the next round begins.
  std::span<const MergedReport> merge_forecasts(Timestamp& end_time);

 private:
  using InstrumentIndex = std::uint32_t;

  struct Instrument : SessionInstrument {
    std::optional<std::uint16_t> request_index;  // In the current round.
    InstrumentForecast forecast;
    std::unique_ptr<OrderStore> order_store;  // If present, it has the orders instead of `overlay`.
  };

  struct DueEntry {
    Timestamp time;
    InstrumentIndex index;

    auto operator<=>(const DueEntry&) const = default;
  };

  InstrumentIndex find_or_add_instrument(Locate locate);
  MatchRequest& find_or_add_request(InstrumentIndex index);
  void add_command(InstrumentIndex index, const MatchCommand& command);
  void complete_request(Instrument& instrument, MatchRequest& request) const;
  void publish_forecast(InstrumentIndex index);
  static void take_overlay(Instrument& instrument, const MatchRequest& request, MatchResult& result);
  void collect_forecasts(std::size_t heap_index, Timestamp& end_time);
  void set_due_time(InstrumentIndex index, Timestamp time);
  void update_routes(InstrumentIndex index, const MatchReport& entry);
  void merge_report(const MatchReport& entry, Locate locate);

  std::vector<Instrument> instruments_;
  boost::unordered_flat_map<Locate, InstrumentIndex> indices_by_locate_;
  // The live tokens, and during a round also those that it may make live.
  boost::unordered_flat_map<Token, InstrumentIndex> routes_;
  std::vector<DueEntry> due_heap_;  // Earliest first. An entry whose time is not its instrument's due_time is stale.

  // Of the current round. Requests and results are never destroyed, so that they keep their capacity.
  SliceInfo slice_;
  VenueLimits limits_;
  bool marks_short_sales_ = false;
  Timestamp target_time_ = 0;
  Timestamp forecast_time_ = 0;
  std::uint8_t max_forecast_size_ = 0;
  bool is_round_full_ = false;
  std::size_t command_count_ = 0;
  std::size_t front_size_ = 0;     // For OrderStore::select_orders.
  std::size_t checked_count_ = 0;  // The requests before this index have their final results.
  std::vector<InstrumentIndex> requested_instruments_;
  std::vector<MatchRequest> requests_;
  std::vector<MatchResult> results_;
  std::vector<Token> replacement_tokens_;
  std::vector<MatchReport> rejects_;
  std::vector<MergedReport> merged_reports_;
};

}  // namespace lomond
