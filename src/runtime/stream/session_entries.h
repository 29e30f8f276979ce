// The content of a session stream: one strategy on one path. A record is a series of encoded SessionEntry
// values that ends with a Frontier or a SessionEnd. entry_schema.h defines how they are stored.
#pragma once

#include "format/rule_versions.h"
#include "protocol/order_messages.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// A Mark follows every multiple of this many inputs.
inline constexpr std::uint64_t kMarkInterval = 1 << 16;

// Record 0, after the format version.
struct SessionHeader {
  SessionConfig config;
  bool is_replay = false;  // Timers come from InheritedTimer entries instead of the strategy's own outputs.
  RuleVersions rules = kCurrentRules;
};

// An execution report and the order to which its token belongs.
struct ReportInput {
  Report report;
  Duration delay = 0;
  ClientOrderId client_order_id = 0;
  Symbol symbol;
  Side side = Side::kBuy;

  Timestamp get_delivery_time() const { return report.timestamp + delay; }
  bool operator==(const ReportInput&) const = default;
};

// The reports that follow the first report_count if the session sends no further order, or exactly those of the current
// SavedPrediction. Each that is delivered also becomes a ReportInput, which need not commit first.
struct SavedForecast {
  std::uint64_t report_count = 0;
  std::vector<ReportInput> reports;
};

struct OrderOutput {
  ClientOrderId client_order_id = 0;
  OrderMessage message;

  bool operator==(const OrderOutput&) const = default;
};

struct TimerOutput {
  TimerId timer_id = 0;
  Timestamp deadline = 0;  // On the strategy's clock.
  Duration period = 0;
  bool is_cancel = false;

  bool operator==(const TimerOutput&) const = default;
};

struct SignalOutput {
  std::string name;
  std::uint64_t value_bits = 0;  // Of a double, so that equal NaNs compare equal.

  bool operator==(const SignalOutput&) const = default;
};

// The session's first failed check_position or check_invariant.
struct FailedCheck {
  std::string name;  // Of an invariant.
  Symbol symbol;     // Of a position; blank for an invariant.
  Quantity believed_position = 0;
  Quantity actual_position = 0;

  bool is_position_check() const { return symbol != Symbol(); }
  bool operator==(const FailedCheck&) const = default;
};

struct Output {
  std::uint64_t input_count = 0;  // Inputs delivered so far: the cause's event index + 1, or 0 in on_start.
  Timestamp time = 0;             // Delivery time of the cause.
  std::variant<OrderOutput, TimerOutput, SignalOutput, FailedCheck> command;

  bool operator==(const Output&) const = default;
};

// Precedes an order if the stream already holds an undelivered report whose delivery time is the order's time.
struct DeliveredReports {
  std::uint64_t report_count = 0;
};

struct PredictedOrder {
  Timestamp arrival_time = 0;
  OrderOutput output;

  bool operator==(const PredictedOrder&) const = default;
};

// The orders that are expected to follow the first order_count and to arrive before end_time, and the timers that are
// expected to be set. An end_time of 0 withdraws the previous prediction and its forecast.
struct SavedPrediction {
  std::uint64_t order_count = 0;
  Timestamp end_time = 0;
  std::vector<PredictedOrder> orders;
  std::vector<TimerOutput> timers;
};

// Precedes a SavedPrediction. A reproducible one comes from a run of the same session on the same tape, so only a
// nondeterministic strategy contradicts it. Its orders need not commit before their reports are delivered.
struct PredictionMode {
  bool is_reproducible = false;
};

// A timer command of the session that a replay follows.
struct InheritedTimer {
  Output output;
};

// Wall clock: at `time` the host had every feed message with a timestamp < feed_end_time, and saw due timers.
struct DeliveryStamp {
  Timestamp time = 0;
  Timestamp feed_end_time = 0;
};

// Wall clock: the gateway's stamp of the next order that has none.
struct ArrivalStamp {
  Timestamp time = 0;
};

// Precedes an outside client's Enter or Replace: the fields of its message that OrderMessage lacks.
struct ClientToken {
  std::array<char, 14> text{};
  std::array<char, 4> firm{};
  char capacity = ' ';
};

// Precedes the ClientToken of an OUCH 5.0 message, unless its ClOrdID is blank.
struct ClientOrderLabel {
  std::array<char, 14> text{};
};

// A sequenced OUCH 5.0 message that is no report.
struct AccountQueryResponse {
  Timestamp time = 0;
  std::uint32_t next_number = 0;  // UserRefNum
  std::uint8_t index = 0;         // UserRefIdx
};

// The venue's state after all orders and reports that precede this entry.
struct VenueCheckpoint {
  SliceIndex slice_index = 0;
  Timestamp watermark = 0;
  Timestamp last_arrival_time = 0;
  Timestamp last_delivery_time = 0;
  std::uint64_t order_count = 0;
  std::uint64_t report_count = 0;
  Bytes state;
};

// The number of records of the followed stream that a replay has consumed. Only earlier releases wrote it.
struct ReplayPosition {
  std::uint64_t record_count = 0;
};

struct PendingTimer {
  Timestamp due_time = 0;
  TimerId timer_id = 0;
  Timestamp deadline = 0;  // On the delivery clock.
  Duration period = 0;
  std::uint64_t tick_count = 0;

  auto operator<=>(const PendingTimer&) const = default;
};

// Where the merge of feed, reports and timers stands.
struct QueuePosition {
  std::uint64_t input_count = 0;
  std::uint64_t feed_count = 0;
  std::uint64_t report_count = 0;
  std::uint64_t one_shot_timer_count = 0;
  Timestamp time = 0;
  Timestamp last_feed_time = 0;
  TapeKey next_key = 0;
  bool is_closed = false;  // The end-of-day report was delivered.
  std::vector<PendingTimer> timers;
};

// Digests of what was really delivered and produced, and a point from which a reader can resume.
struct Mark {
  QueuePosition position;
  std::uint64_t input_digest = 0;
  std::uint64_t output_digest = 0;
};

// The first input_count inputs were delivered, and the stream holds them and all their outputs.
struct Frontier {
  std::uint64_t input_count = 0;
};

// Precedes a strategy's Frontier: the low bits of the digest of those inputs, as they were really delivered. No output
// is thus saved without the proof of what caused it.
struct FrontierDigest {
  std::uint32_t bits = 0;

  bool matches_digest(std::uint64_t input_digest) const { return bits == static_cast<std::uint32_t>(input_digest); }
};

// In the last record that a checkpoint covers: the hash of that checkpoint. Records that are computed again after a
// loss can have other boundaries, so the record count alone does not identify them.
struct CheckpointDigest {
  std::uint64_t hash = 0;
};

struct TradingTotals {
  std::uint64_t order_messages = 0;
  std::uint64_t fills = 0;
  std::uint64_t cancel_fill_races = 0;      // Fills that were delivered after their order's cancel was sent.
  std::uint64_t peak_orders_in_flight = 0;  // Submissions and modifications that were unanswered at one time.
};

struct CheckTotals {
  std::uint64_t position_checks = 0;
  std::uint64_t invariant_checks = 0;
  std::uint64_t failed_checks = 0;
  std::vector<std::uint64_t> subjects;  // See check_subjects.h.
};

enum class HaltCause : std::uint8_t {
  kStrategyFailure,  // It threw, crashed, hung or flooded.
  kNondeterminism,   // A recovery produced other outputs from the same inputs.
  kVenue,            // Reports contradict the session's orders or earlier reports.
  kAdapter,          // The feed has an unrecoverable gap, or the two ends of a connection disagree.
  kFeedOrder,        // The next feed event would repeat or precede one that was delivered.
  kMisdelivery,      // A recovery delivered other inputs than the worker that failed.
  kWorkerFailure,    // The worker kept failing outside the strategy's calls, or was repeatedly killed in one call.
};

// Of a halt with kWorkerFailure, in a session whose records do not follow from the tape and the seed.
inline constexpr std::string_view kLostRecordsReason =
    "two journal machines and the session's writer were lost, so its last commits may be missing";

struct Halt {
  HaltCause cause = HaltCause::kStrategyFailure;
  std::uint64_t event_index = 0;
  std::string reason;
  bool is_at_input = true;  // The session halted while it handled the input with that index, and not before it.
  // The reports that were delivered, that input included. Absent after a halt in recovery.
  std::optional<std::uint64_t> report_count;
  // The session's first failed check, if the failed call made it. The stream has no output of that call.
  std::optional<Output> failed_check;
};

// Sums modulo 2^64 over the delivered feed events with keys below end_key. If one event between two of these was lost
// or altered, the error of weighted_sum is that of `sum` times the event's key.
struct FeedChecksum {
  TapeKey end_key = 0;
  std::uint64_t sum = 0;
  std::uint64_t weighted_sum = 0;

  void add_event(TapeKey key, std::uint64_t hash) {
    end_key = key + 1;
    sum += hash;
    weighted_sum += key * hash;
  }
};

// The last entry. After a halt, `mark` has only input_count, input_digest and the time of the halt, or is zero if the
// halt was in recovery.
struct SessionEnd {
  std::optional<Halt> halt;
  Mark mark;
  TradingTotals totals;
  Money profit = 0;
  std::vector<std::uint64_t> restored_event_indices;  // Of the checkpoints from which the strategy resumed, ascending.
  CheckTotals checks;
  std::vector<FeedChecksum> feed_checksums;            // At some of the marks, and at the end.
  std::optional<std::uint64_t> recomputed_from_event;  // The journal may have lost commits of the events from here on.
};

using SessionEntry =
    std::variant<Frontier, Output, ReportInput, InheritedTimer, DeliveryStamp, ArrivalStamp, Mark, VenueCheckpoint,
                 ReplayPosition, SessionEnd, ClientToken, FrontierDigest, SavedForecast, SavedPrediction,
                 DeliveredReports, PredictionMode, ClientOrderLabel, AccountQueryResponse, CheckpointDigest>;

}  // namespace lomond
