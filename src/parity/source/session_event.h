// One input or output of a session as a value, and its form as a table row or a sentence.
#pragma once

#include "parity/source/cell.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

struct TimerInput {
  TimerId timer_id = 0;

  bool operator==(const TimerInput&) const = default;
};

// What a strategy last requested for an order. Most OUCH messages do not repeat it.
struct OrderTerms {
  Symbol symbol;
  Side side = Side::kBuy;
  Price price = 0;
  Quantity quantity = 0;
};

struct OrderAttribution {
  std::array<char, 4> firm{};
  char capacity = ' ';

  bool operator==(const OrderAttribution&) const = default;
};

struct SessionEvent {
  std::variant<MarketEvent, ReportInput, TimerInput, Output> content;
  Timestamp time = 0;  // Delivery time of the input, or of the output's cause.

  // The other members follow from the session's earlier events. A reader sets those that it knows.
  std::optional<std::uint64_t> event_index;
  std::uint64_t report_sequence = 0;            // Of a report; starts at 1.
  Symbol feed_symbol;                           // Of a MarketEvent.
  std::optional<OrderTerms> terms;              // Of the order to which a report or order message refers, before it.
  std::optional<Timestamp> arrival_time;        // Of an order message.
  std::optional<OrderAttribution> attribution;  // Of an outside client's submission or replace.

  const MarketEvent* get_market_event() const { return std::get_if<MarketEvent>(&content); }
  const ReportInput* get_report() const { return std::get_if<ReportInput>(&content); }
  const Output* get_output() const { return std::get_if<Output>(&content); }
  const OrderOutput* get_order() const {
    return get_output() == nullptr ? nullptr : std::get_if<OrderOutput>(&get_output()->command);
  }
  const FailedCheck* get_failed_check() const {
    return get_output() == nullptr ? nullptr : std::get_if<FailedCheck>(&get_output()->command);
  }
  // Requires an order message, and `terms` unless it is a submission.
  Side get_order_side() const {
    if (terms) return terms->side;
    return get_order()->message.side == 'B' ? Side::kBuy : Side::kSell;
  }
  bool is_fill() const { return get_report() != nullptr && get_report()->report.type == ReportType::kFilled; }
  // Inputs are delivered in the order of this key.
  std::pair<Timestamp, std::size_t> get_input_key() const { return {time, content.index()}; }
  // Blank if the event has none.
  const Symbol& get_symbol() const;

  bool operator==(const SessionEvent& other) const { return time == other.time && content == other.content; }
};

// Returns the index of the input that caused `output`; 0 for an output of on_start.
inline std::uint64_t get_event_index(const Output& output) { return output.input_count - (output.input_count > 0); }

enum Column : std::uint8_t {
  kStrategyColumn,
  kEventIndexColumn,
  kSourceColumn,
  kSequenceColumn,
  kTypeColumn,
  kClientOrderIdColumn,
  kSymbolColumn,
  kSideColumn,
  kPriceColumn,
  kQuantityColumn,
  kExchangeTimestampColumn,
  kDeliveryTimestampColumn,
  kSendTimestampColumn,
  kArrivalTimestampColumn,
  kCodeColumn,
  kTokenColumn,
  kPreviousTokenColumn,
  kTimeInForceColumn,
  kDisplayColumn,
  kReferenceColumn,
  kOrdinalColumn,
  kStockLocateColumn,
  kOrderTimestampColumn,
  kOrderOrdinalColumn,
  kOrderPriceColumn,
  kRemovedQuantityColumn,
  kLevelQuantityColumn,
  kBidPriceColumn,
  kBidQuantityColumn,
  kAskPriceColumn,
  kAskQuantityColumn,
  kTimerIdColumn,
  kDeadlineColumn,
  kPeriodColumn,
  kNameColumn,
  kValueColumn,
  kClientTokenColumn,
  kFeeColumn,
  kDirectionColumn,
  kPairedQuantityColumn,
  kNearPriceColumn,
  kFarPriceColumn,
  kPriceVariationColumn,
  kUpperPriceColumn,
  kLowerPriceColumn,
  kExtensionCountColumn,
  kLevel2PriceColumn,
  kLevel3PriceColumn,
  kPositionColumn,
  kColumnCount,
};

std::string_view get_column_name(Column column);

// Cells that do not apply are empty. Texts point into the event.
using EventRow = std::array<Cell, kColumnCount>;
void fill_event_row(const SessionEvent& event, EventRow& row);

// Returns a phrase such as "filled order 812: buy 100 AAPL at 291.10".
std::string describe_event(const SessionEvent& event);

}  // namespace lomond
