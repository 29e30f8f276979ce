// Matches one session's orders in one instrument against one slice. docs/reference/matching.md states the rules.
#pragma once

#include "book/matching_notes.h"
#include "book/slice.h"
#include "venue/overlay.h"
#include "venue/report_codes.h"

namespace lomond {

struct MatchCommand {
  TimedOrder order;
  std::uint32_t inbound_index = 0;  // Counts the session's earlier messages with this arrival time.
  // Set on a Replace that failed the session's checks, which cancels the existing order.
  char reject_reason = reject_reason::kNone;
  bool is_before_open = false;

  Token get_amended_token() const {
    return order.message.action == OrderAction::kReplace ? order.message.existing_token : order.message.token;
  }
};

inline constexpr std::uint8_t kMaxInstrumentForecastSize = 6;

struct MatchRequest {
  SliceIndex slice_index = 0;
  Locate locate = 0;
  // The forecast ends with the timestamp at which it reaches this many reports.
  std::uint8_t max_forecast_size = kMaxInstrumentForecastSize;
  // At most end_time. At end_time itself only tape messages apply, unless the slice is the last.
  Timestamp target_time = 0;
  Timestamp forecast_time = -kNever;  // Of the last report that the result may forecast. Less than end_time.
  // From SliceInfo.
  Timestamp end_time = 0;
  TapeKey market_open_key = kMaxTapeKey;
  TapeKey market_close_key = kMaxTapeKey;
  TapeKey system_close_key = kMaxTapeKey;
  bool is_last_slice = false;
  bool marks_short_sales = false;  // See SessionAccount.
  // From VenueLimits.
  std::uint32_t max_open_orders = 0;
  Quantity max_position = 0;

  Overlay overlay;
  std::array<Quantity, 2> omitted_shares{};  // By side: of the open orders that `overlay` lacks. See OrderStore.
  std::vector<MatchCommand> commands;        // In arrival order; arrival times are <= target_time and < end_time.

  void append_encoding(Bytes& output) const;
  ByteSpan read_encoding(ByteSpan input);
};

enum class ReportPhase : std::uint8_t { kTape, kExpiry, kInbound };

// A report without its order reference or match number, which the session assigns after merging.
// The merge key is (report.timestamp, phase, sequence, locate, index in MatchResult::reports).
struct MatchReport {
  Report report;
  ReportPhase phase = ReportPhase::kTape;
  std::uint32_t sequence = 0;  // The tape message's ordinal within its timestamp, 0, or the command's inbound_index.
  bool is_final = false;       // report.token has no open shares afterwards.
};

// Without further commands, `reports` are all that the slice causes after target_time and before end_time.
struct InstrumentForecast {
  std::vector<MatchReport> reports;
  Timestamp end_time = 0;
};

struct MatchResult {
  Overlay overlay;
  std::vector<MatchReport> reports;  // All up to target_time, in merge key order.
  // Without further commands, this slice causes no report before this time; kNever if it causes none. It is exact,
  // except that it may name a tape replace or a cross with no shares for the session, the start or end of a hold,
  // or the start or end of the wait after trading resumes.
  Timestamp next_report_time = kNever;
  InstrumentForecast forecast;

  void append_encoding(Bytes& output) const;
  ByteSpan read_encoding(ByteSpan input);
};

// Throws Error if a request from another process would break an invariant of match_orders.
void validate_request(const MatchRequest& request);
// Overwrites `result` with a function of the other arguments. Moves from request.overlay, so a request can be matched
// only once. Throws Error if partition_image has no book index for request.locate.
void match_orders(ByteSpan partition_image, MatchRequest& request, MatchResult& result);
// Starts loading what match_orders reads, so that the cache misses of several requests overlap. Throws as it does.
void prefetch_request(ByteSpan partition_image, const MatchRequest& request);

}  // namespace lomond
