#include "parity/source/session_event.h"

#include "base/codec.h"
#include "base/text/units.h"
#include "parity/source/code_meaning.h"

namespace lomond {
namespace {

constexpr auto kColumnNames = std::to_array<std::string_view>(
    {"strategy", "event_index", "source", "sequence", "type", "client_order_id", "symbol", "side", "price", "quantity",
     // Times.
     "exchange_timestamp", "delivery_timestamp", "send_timestamp", "arrival_timestamp",
     // Orders and reports.
     "code", "token", "previous_token", "time_in_force", "display", "reference",
     // Feed events.
     "ordinal", "stock_locate", "order_timestamp", "order_ordinal", "order_price", "removed_quantity", "level_quantity",
     "bid_price", "bid_quantity", "ask_price", "ask_quantity",
     // Timers and signals.
     "timer_id", "deadline", "period", "name", "value",
     // Outside clients.
     "client_token",
     // Fills.
     "fee",
     // Imbalances, auction collars and circuit breaker levels.
     "direction", "paired_quantity", "near_price", "far_price", "price_variation", "upper_price", "lower_price",
     "extension_count", "level_2_price", "level_3_price",
     // Positions.
     "position"});
static_assert(kColumnNames.size() == kColumnCount);

constexpr auto kMarketEventNames = std::to_array<std::string_view>(
    {"add", "cancel", "replace", "execution", "priced_execution", "auction_execution", "hidden_trade", "auction_trade",
     "listing", "trading_action", "system_event", "other", "imbalance", "short_sale_restriction", "auction_collar",
     "circuit_breaker_levels", "circuit_breaker"});
constexpr auto kReportNames =
    std::to_array<std::string_view>({"accepted", "rejected", "replaced", "filled", "canceled", "system"});
constexpr auto kOrderActionNames = std::to_array<std::string_view>({"submit", "modify", "cancel", "resize"});
constexpr auto kSideNames = std::to_array<std::string_view>({"buy", "sell"});

std::string_view get_name(const auto& names, auto enumerator) { return names.at(static_cast<std::size_t>(enumerator)); }

Cell make_code_cell(char code) {
  static constexpr auto kCharacters = [] {
    std::array<char, 256> characters{};
    for (std::size_t index = 0; index < characters.size(); ++index) characters[index] = static_cast<char>(index);
    return characters;
  }();
  return code == ' ' ? Cell() : std::string_view(&kCharacters[static_cast<std::uint8_t>(code)], 1);
}

void fill_notice_cells(const MarketEvent& event, EventRow& row) {
  if (event.type == MarketEventType::kImbalance) {
    const Imbalance imbalance = event.get_imbalance();
    if (imbalance.direction == 'B' || imbalance.direction == 'S') row[kSideColumn] = get_name(kSideNames, event.side);
    row[kPriceColumn] = Dollars{imbalance.reference_price};
    row[kQuantityColumn] = imbalance.imbalance_quantity;
    row[kCodeColumn] = make_code_cell(imbalance.cross_type);
    row[kDirectionColumn] = make_code_cell(imbalance.direction);
    row[kPairedQuantityColumn] = imbalance.paired_quantity;
    row[kNearPriceColumn] = Dollars{imbalance.near_price};
    row[kFarPriceColumn] = Dollars{imbalance.far_price};
    row[kPriceVariationColumn] = make_code_cell(imbalance.price_variation);
  } else if (event.type == MarketEventType::kAuctionCollar) {
    const AuctionCollar collar = event.get_auction_collar();
    row[kPriceColumn] = Dollars{collar.reference_price};
    row[kUpperPriceColumn] = Dollars{collar.upper_price};
    row[kLowerPriceColumn] = Dollars{collar.lower_price};
    row[kExtensionCountColumn] = std::int64_t{collar.extension_count};
  } else if (event.type == MarketEventType::kCircuitBreakerLevels) {
    const std::array<Price, 3> levels = event.get_circuit_breaker_levels();
    row[kPriceColumn] = Dollars{levels[0]};
    row[kLevel2PriceColumn] = Dollars{levels[1]};
    row[kLevel3PriceColumn] = Dollars{levels[2]};
  } else {
    row[kCodeColumn] = make_code_cell(event.get_action());
  }
}

void fill_feed_cells(const MarketEvent& event, EventRow& row) {
  row[kSourceColumn] = "feed";
  row[kTypeColumn] = get_name(kMarketEventNames, event.type);
  row[kExchangeTimestampColumn] = event.get_exchange_timestamp();
  row[kOrdinalColumn] = event.key & 0xFFFF;
  row[kStockLocateColumn] = std::int64_t{event.instrument_id};
  row[kBidPriceColumn] = Dollars{event.bid_price};
  row[kBidQuantityColumn] = Quantity{event.bid_quantity};
  row[kAskPriceColumn] = Dollars{event.ask_price};
  row[kAskQuantityColumn] = Quantity{event.ask_quantity};
  if (event.type > MarketEventType::kOther) return fill_notice_cells(event, row);
  if (event.type > MarketEventType::kListing) row[kCodeColumn] = make_code_cell(event.get_code());
  if (event.type >= MarketEventType::kListing) return;
  row[kSideColumn] = get_name(kSideNames, event.side);
  row[kPriceColumn] = Dollars{event.price};
  row[kQuantityColumn] = Quantity{event.quantity};
  const bool is_cross = event.type == MarketEventType::kAuctionTrade;
  if (is_cross && event.get_code() != 0) row[kCodeColumn] = make_code_cell(event.get_code());
  row[kReferenceColumn] = is_cross ? 0 : event.order_reference;
  row[kOrderTimestampColumn] = get_key_time(event.order_key);
  row[kOrderOrdinalColumn] = event.order_key & 0xFFFF;
  row[kOrderPriceColumn] = Dollars{event.order_price};
  row[kRemovedQuantityColumn] = Quantity{event.removed_quantity};
  row[kLevelQuantityColumn] = Quantity{event.level_quantity};
}

void fill_report_cells(const ReportInput& input, const SessionEvent& event, EventRow& row) {
  const Report& report = input.report;
  const OrderTerms terms = event.terms.value_or(OrderTerms());
  row[kSourceColumn] = "report";
  row[kSequenceColumn] = event.report_sequence;
  row[kTypeColumn] = get_name(kReportNames, report.type);
  row[kClientOrderIdColumn] = input.client_order_id;
  if (report.type != ReportType::kSystem) row[kSideColumn] = get_name(kSideNames, input.side);
  row[kPriceColumn] = Dollars{report.price != 0 ? report.price : terms.price};
  row[kQuantityColumn] = report.type == ReportType::kRejected ? terms.quantity : report.shares;
  row[kExchangeTimestampColumn] = report.timestamp;
  row[kCodeColumn] = make_code_cell(report.code);
  row[kTokenColumn] = report.token;
  row[kPreviousTokenColumn] = report.previous_token;
  row[kTimeInForceColumn] = std::int64_t{report.time_in_force};
  row[kDisplayColumn] = make_code_cell(report.display);
  row[kReferenceColumn] = report.reference;
}

void fill_order_cells(const OrderOutput& order, const SessionEvent& event, EventRow& row) {
  const OrderMessage& message = order.message;
  row[kTypeColumn] = get_name(kOrderActionNames, message.action);
  row[kClientOrderIdColumn] = order.client_order_id;
  if (message.action == OrderAction::kEnter) row[kSideColumn] = get_name(kSideNames, message.side != 'B');
  if (event.terms) row[kSideColumn] = get_name(kSideNames, event.terms->side);
  if (event.arrival_time) row[kArrivalTimestampColumn] = *event.arrival_time;
  row[kQuantityColumn] = Quantity{message.shares};
  row[kTokenColumn] = message.token;
  if (!message.has_new_token()) return;
  row[kPriceColumn] = Dollars{message.price};
  row[kPreviousTokenColumn] = message.existing_token;
  row[kTimeInForceColumn] = std::int64_t{message.time_in_force};
  row[kDisplayColumn] = make_code_cell(message.display);
}

void fill_check_cells(const FailedCheck& check, EventRow& row) {
  row[kTypeColumn] = check.is_position_check() ? "failed_position_check" : "failed_invariant";
  if (check.is_position_check()) {
    row[kQuantityColumn] = check.actual_position;
    row[kValueColumn] = check.believed_position;
  } else {
    row[kNameColumn] = check.name;
  }
}

void fill_output_cells(const Output& output, const SessionEvent& event, EventRow& row) {
  row[kSourceColumn] = "output";
  std::visit(Overloaded{[&](const OrderOutput& order) { fill_order_cells(order, event, row); },
                        [&](const TimerOutput& timer) {
                          row[kTypeColumn] = timer.is_cancel ? "cancel_timer" : "set_timer";
                          row[kTimerIdColumn] = timer.timer_id;
                          if (timer.is_cancel) return;
                          row[kDeadlineColumn] = timer.deadline;
                          row[kPeriodColumn] = timer.period;
                        },
                        [&](const SignalOutput& signal) {
                          row[kTypeColumn] = "signal";
                          row[kNameColumn] = signal.name;
                          row[kValueColumn] = DoubleBits{signal.value_bits};
                        },
                        [&](const FailedCheck& check) { fill_check_cells(check, row); }},
             output.command);
}

}  // namespace

const Symbol& SessionEvent::get_symbol() const {
  if (get_report() != nullptr) return get_report()->symbol;
  if (terms) return terms->symbol;
  if (get_failed_check() != nullptr) return get_failed_check()->symbol;
  return get_order() != nullptr ? get_order()->message.symbol : feed_symbol;
}

std::string_view get_column_name(Column column) { return kColumnNames[column]; }

void fill_event_row(const SessionEvent& event, EventRow& row) {
  for (Cell& cell : row) cell = std::monostate();
  if (event.event_index) row[kEventIndexColumn] = *event.event_index;
  if (event.get_symbol() != Symbol()) row[kSymbolColumn] = event.get_symbol().get_text();
  row[event.get_output() != nullptr ? kSendTimestampColumn : kDeliveryTimestampColumn] = event.time;
  std::visit(Overloaded{[&](const MarketEvent& market_event) { fill_feed_cells(market_event, row); },
                        [&](const ReportInput& input) { fill_report_cells(input, event, row); },
                        [&](const TimerInput& timer) {
                          row[kSourceColumn] = row[kTypeColumn] = "timer";
                          row[kTimerIdColumn] = timer.timer_id;
                        },
                        [&](const Output& output) { fill_output_cells(output, event, row); }},
             event.content);
}

std::string describe_event(const SessionEvent& event) {
  if (const FailedCheck* check = event.get_failed_check()) {
    if (!check->is_position_check()) return "failed check_invariant: " + check->name;
    return fmt::format("failed check_position in {}: believed {}, actual {}", check->symbol.get_text(),
                       check->believed_position, check->actual_position);
  }
  EventRow row;
  fill_event_row(event, row);
  std::string text = event.get_market_event() != nullptr ? "feed " : "";
  const auto append_column = [&](std::string_view prefix, Column column) {
    const Cell& cell = row[column];
    for (const Cell& blank : {Cell(), Cell(std::int64_t{0}), Cell(std::uint64_t{0}), Cell(Dollars())}) {
      if (cell == blank) return;
    }
    text += prefix;
    if (const auto* cell_text = std::get_if<std::string_view>(&cell)) {
      text += *cell_text;
    } else if (column == kDeadlineColumn || column == kPeriodColumn) {
      text += (column == kDeadlineColumn ? format_time_of_day : format_duration)(std::get<std::int64_t>(cell));
    } else {
      append_json_cell(text, cell);
    }
  };
  append_column("", kTypeColumn);
  append_column(" order ", kClientOrderIdColumn);
  append_column(": ", kSideColumn);
  append_column(row[kSideColumn] == Cell() && event.get_order() != nullptr ? " to " : " ", kQuantityColumn);
  for (const Column column : {kSymbolColumn, kTimerIdColumn, kNameColumn}) append_column(" ", column);
  append_column(" at ", kPriceColumn);
  append_column(" for ", kDeadlineColumn);
  append_column(" every ", kPeriodColumn);
  append_column(" = ", kValueColumn);
  if (const std::string_view meaning = describe_code(event); !meaning.empty())
    return fmt::format("{}, {}", text, meaning);
  append_column(", code ", kCodeColumn);
  return text;
}

}  // namespace lomond
