#include "parity/report/comparison_output.h"

#include "base/text/units.h"
#include "parity/compare/divergence_context.h"
#include "parity/source/code_meaning.h"

namespace lomond {
namespace {

constexpr Sides<std::string_view> kSideKeys{"left", "right"};

using EventPair = Sides<std::optional<SessionEvent>>;

Sides<EventRow> make_rows(const EventPair& events) {
  Sides<EventRow> rows;
  for (const std::size_t side : {0, 1}) {
    if (events[side]) fill_event_row(*events[side], rows[side]);
  }
  return rows;
}

// Events from different sources have few fields in common, so only `source` is listed for them.
std::vector<Column> find_differing_columns(const Sides<EventRow>& rows) {
  if (rows[0][kSourceColumn] != rows[1][kSourceColumn]) return {kSourceColumn};
  std::vector<Column> columns;
  for (std::uint8_t column = kSourceColumn; column < kColumnCount; ++column) {
    if (rows[0][column] != rows[1][column]) columns.push_back(Column{column});
  }
  return columns;
}

void write_event_pair(JsonWriter& json, const EventPair& events) {
  for (const std::size_t side : {0, 1}) {
    json.write_object(kSideKeys[side], [&] {
      if (events[side]) write_event_members(json, *events[side]);
    });
  }
  json.write_array("fields", find_differing_columns(make_rows(events)),
                   [&](Column column) { json.write_value({}, get_column_name(column)); });
}

void write_book(JsonWriter& json, const BookSnapshot& book) {
  const auto write_level = [&](const PriceLevel& level) {
    json.write_dollars("price", level.price);
    json.write_value("quantity", level.quantity);
  };
  json.write_value("symbol", book.symbol.get_text());
  json.write_objects("bids", book.bids, write_level);
  json.write_objects("asks", book.asks, write_level);
}

void write_divergence(JsonWriter& json, const Comparison& comparison) {
  const Difference& divergence = *comparison.divergence;
  json.write_value("event_index", divergence.event_index);
  if (divergence.last_event_index) json.write_value("last_event_index", *divergence.last_event_index);
  json.write_value("timestamp", divergence.time);
  json.write_array("labels", divergence.labels, [&](const std::string& label) { json.write_value({}, label); });
  write_event_pair(json, divergence.events);
  if (divergence.failed_side) json.write_value("failed_side", kSideKeys[*divergence.failed_side]);
  if (comparison.reproduction) {
    json.write_object("reproduction", [&] {
      json.write_value("path", comparison.reproduction->path);
      json.write_value("as", comparison.reproduction->process_path);
    });
  }
  json.write_objects("preceding_events", divergence.preceding_events,
                     [&](const SessionEvent& event) { write_event_members(json, event); });
  if (comparison.book) json.write_object("book", [&] { write_book(json, *comparison.book); });
  json.write_objects("annotations", comparison.annotations, [&](const Annotation& annotation) {
    json.write_value("timestamp", annotation.time);
    json.write_value("text", annotation.text);
  });
}

void write_unequal_pair(JsonWriter& json, std::string_view key, const std::optional<UnequalPair>& pair) {
  if (!pair) return;
  json.write_object(key, [&] {
    json.write_value("index", pair->index);
    write_event_pair(json, pair->events);
    if (!pair->race.empty()) json.write_value("race", pair->race);
  });
}

void write_trading_members(JsonWriter& json, const TradingDifference& trading) {
  write_unequal_pair(json, "first_differing_order", trading.first_order);
  write_unequal_pair(json, "first_differing_fill", trading.first_fill);
  if (!trading.race.empty()) json.write_value("race", trading.race);
  if (!trading.position) return;
  json.write_dollars("pnl_difference", trading.profit);
  json.write_value("position_difference", trading.position->quantity);
  if (trading.position->quantity != 0) json.write_value("position_symbol", trading.position->symbol.get_text());
}

void write_delays(JsonWriter& json, const RecordedDelays& delays) {
  const auto write_histogram = [&](std::string_view key, std::span<const std::uint64_t> counts) {
    while (!counts.empty() && counts.back() == 0) counts = counts.first(counts.size() - 1);
    json.write_array(key, counts, [&](std::uint64_t count) { json.write_value({}, count); });
  };
  write_histogram("order", delays.order);
  write_histogram("report", delays.report);
  write_histogram("feed", delays.feed);
}

// Writes {"left": ..., "right": ...} with the sides that have a value, unless neither has one.
template <typename Type>
void write_sides(JsonWriter& json, std::string_view key, const Sides<std::optional<Type>>& values, auto write_members) {
  if (!values[0] && !values[1]) return;
  json.write_object(key, [&] {
    for (const std::size_t side : {0, 1}) {
      if (values[side]) json.write_object(kSideKeys[side], [&] { write_members(json, *values[side]); });
    }
  });
}

std::string format_cell(const Cell& cell) {
  std::string text;
  append_json_cell(text, cell);
  return text;
}

std::string format_event(const std::optional<SessionEvent>& event, bool lacks_send_times) {
  if (!event) return "nothing at that point";
  const char* prefix = lacks_send_times && event->get_output() != nullptr ? "after " : "";
  return fmt::format("{}{}  {}", prefix, format_time_of_day(event->time), describe_event(*event));
}

std::string format_event_pair(const Sides<std::string>& labels, const EventPair& events, bool lacks_send_times) {
  const std::size_t width = std::max(labels[0].size(), labels[1].size());
  return fmt::format("    {:{}}  {}\n    {:{}}  {}\n", labels[0], width, format_event(events[0], lacks_send_times),
                     labels[1], width, format_event(events[1], lacks_send_times));
}

std::string format_book(const BookSnapshot& book) {
  const auto format_level = [](const std::vector<PriceLevel>& levels, std::size_t index) {
    return index < levels.size() ? fmt::format("{} at {}", levels[index].quantity, format_price(levels[index].price))
                                 : "";
  };
  std::string text = fmt::format("  Book of {}:\n", book.symbol.get_text());
  for (std::size_t index = 0; index < std::max(book.bids.size(), book.asks.size()); ++index) {
    text += fmt::format("    {:>20} | {}\n", format_level(book.bids, index), format_level(book.asks, index));
  }
  return text;
}

bool leads_with_trading(const Comparison& comparison) {
  return comparison.verdict == Verdict::kEnvironment &&
         (comparison.trading.first_order || comparison.trading.first_fill);
}

std::string format_unequal_pairs(const Sides<std::string>& labels, const TradingDifference& trading) {
  const auto format_pair = [&](std::string_view kind, const std::optional<UnequalPair>& pair) {
    return pair ? fmt::format("  First differing {}:\n{}", kind,
                              format_event_pair(labels, pair->events, trading.lacks_send_times))
                : "";
  };
  const std::string order = format_pair("order", trading.first_order);
  const std::string fill = format_pair("fill", trading.first_fill);
  return trading.is_fill_first ? fill + order : order + fill;
}

std::string format_trading_lead(const Comparison& comparison) {
  const TradingDifference& trading = comparison.trading;
  std::string text = format_unequal_pairs(comparison.labels, trading);
  if (comparison.trading_book) text += format_book(*comparison.trading_book);
  for (const std::size_t side : {0, 1}) {
    const auto& event = trading.get_leading_pair()->events[side];
    if (!event) continue;
    text += fmt::format("  To stop there, replay {} with {} {}\n", comparison.labels[side],
                        event->is_fill() ? "--until-report" : "--until",
                        event->event_index.value_or(event->report_sequence));
  }
  return text;
}

std::string format_details(const Comparison& comparison) {
  const Difference& divergence = *comparison.divergence;
  const bool lacks_send_times = comparison.trading.lacks_send_times;
  std::string text = leads_with_trading(comparison) ? format_trading_lead(comparison) : "";
  if (divergence.events[0] || divergence.events[1]) {
    text += "  First divergent event:\n" + format_event_pair(divergence.labels, divergence.events, lacks_send_times);
  }
  const Sides<EventRow> rows = make_rows(divergence.events);
  for (const Column column : find_differing_columns(rows)) {
    text += fmt::format("      {}: {} / {}\n", get_column_name(column), format_cell(rows[0][column]),
                        format_cell(rows[1][column]));
  }
  if (!divergence.preceding_events.empty()) text += "  Before it:\n";
  for (const SessionEvent& event : divergence.preceding_events) {
    text += fmt::format("    {:>10}  {}\n", *event.event_index, format_event(event, lacks_send_times));
  }
  if (comparison.book) text += format_book(*comparison.book);
  if (!leads_with_trading(comparison)) text += format_unequal_pairs(comparison.labels, comparison.trading);
  if (!comparison.annotations.empty())
    text += "  Physical events nearby, which can delay a session only on the wall clock:\n";
  for (const Annotation& annotation : comparison.annotations) {
    text += fmt::format("    {}  {}\n", format_time_of_day(annotation.time), annotation.text);
  }
  if (!comparison.context_error.empty())
    text += fmt::format("  Some context is missing: {}\n", comparison.context_error);
  return text;
}

}  // namespace

void write_event_members(JsonWriter& json, const SessionEvent& event) {
  EventRow row;
  fill_event_row(event, row);
  json.write_value("description", describe_event(event));
  if (const std::string_view meaning = describe_code(event); !meaning.empty())
    json.write_value("code_meaning", meaning);
  for (std::uint8_t column = 0; column < kColumnCount; ++column) {
    if (row[column] != Cell()) json.write_value(get_column_name(Column{column}), row[column]);
  }
}

void write_halt_members(JsonWriter& json, const Halt& halt) {
  json.write_value("cause", get_halt_cause_name(halt.cause));
  json.write_value("event_index", halt.event_index);
  json.write_value("reason", halt.reason);
}

void write_context_members(JsonWriter& json, const EventContext& context) {
  if (context.input) json.write_object("input", [&] { write_event_members(json, *context.input); });
  json.write_objects("preceding_events", context.preceding_events,
                     [&](const SessionEvent& event) { write_event_members(json, event); });
  if (context.book) json.write_object("book", [&] { write_book(json, *context.book); });
  if (!context.error.empty()) json.write_value("context_error", context.error);
}

void write_halt_context_members(JsonWriter& json, const SessionScan& session) {
  try {
    const Difference position = locate_halt(session);
    write_context_members(json, {position.events[0], position.preceding_events, read_book_at(*session.run, position)});
  } catch (const Error& error) {
    json.write_value("context_error", error.what());
  }
}

void write_comparison_members(JsonWriter& json, const OrderComparison& comparison) {
  json.write_value("verdict", comparison.get_result_name());
  json.write_value("explanation", comparison.explanation);
  write_trading_members(json, comparison.trading);
}

std::string format_comparison(std::string_view strategy_name, const OrderComparison& comparison) {
  return make_printable(fmt::format("{}: {}\n  {}\n{}", strategy_name, comparison.get_result_name(),
                                    comparison.explanation,
                                    format_unequal_pairs(comparison.labels, comparison.trading)));
}

void write_comparison_members(JsonWriter& json, const Comparison& comparison) {
  json.write_value("verdict", get_verdict_name(comparison.verdict));
  json.write_value("explanation", comparison.explanation);
  json.write_value("agreed_event_count", comparison.agreed_event_count);
  if (comparison.divergence) {
    json.write_object("first_divergence", [&] { write_divergence(json, comparison); });
  } else {
    json.write_value("first_divergence", {});
  }
  if (leads_with_trading(comparison)) {
    json.write_object("first_trading_difference", [&] {
      json.write_value("kind", comparison.trading.is_fill_first ? "fill" : "order");
      json.write_value("side", kSideKeys[comparison.trading.get_leading_pair()->get_earlier_side()]);
      json.write_value("timestamp", comparison.trading.split_time);
      if (comparison.trading_book) json.write_object("book", [&] { write_book(json, *comparison.trading_book); });
    });
  }
  write_trading_members(json, comparison.trading);
  if (!comparison.warnings.empty())
    json.write_array("warnings", comparison.warnings, [&](const std::string& text) { json.write_value({}, text); });
  write_sides(json, "halts", comparison.halts, write_halt_members);
  write_sides(json, "recorded_delays", comparison.delays, write_delays);
  if (!comparison.context_error.empty()) json.write_value("context_error", comparison.context_error);
}

std::string format_comparison(std::string_view strategy_name, const Comparison& comparison, bool is_detailed) {
  std::string text = fmt::format("{}: {}", strategy_name, get_verdict_name(comparison.verdict));
  if (comparison.verdict == Verdict::kIdentical)
    return text + fmt::format(" ({} events)\n", comparison.agreed_event_count);
  if (leads_with_trading(comparison)) {
    text += ", trading differs from " + format_time_of_day(comparison.trading.split_time);
  } else if (comparison.divergence) {
    text += fmt::format(", from event {}", comparison.divergence->event_index);
  }
  text += fmt::format("\n  {}\n", comparison.explanation);
  for (const std::string& warning : comparison.warnings) text += fmt::format("  Warning: {}\n", warning);
  const TradingDifference& trading = comparison.trading;
  if (leads_with_trading(comparison)) {
    text += fmt::format("  {}\n", trading.get_leading_pair()->race);
    if (!trading.race.empty() && trading.race != trading.get_leading_pair()->race)
      text += fmt::format("  Later: {}\n", trading.race);
  }
  if (const auto& position = trading.position) {
    text += fmt::format("  P&L difference: {}; position difference: {} {}\n",
                        trading.profit ? format_price(*trading.profit) : "unknown", position->quantity,
                        position->quantity == 0 ? "shares" : position->symbol.get_text());
  }
  if (is_detailed && comparison.divergence) text += format_details(comparison);
  return make_printable(text);
}

std::string format_verdict_counts(std::span<const Verdict> verdicts) {
  std::string counts;
  for (const std::string_view name : kVerdictNames) {
    const auto count = std::ranges::count(verdicts, name, get_verdict_name);
    if (count > 0) counts += fmt::format("{} {} {}", counts.empty() ? ':' : ',', count, name);
  }
  return fmt::format("{} {}{}", verdicts.size(), verdicts.size() == 1 ? "strategy" : "strategies", counts);
}

std::string make_printable(std::string text) {
  std::ranges::replace_if(text, [](unsigned char character) { return character < ' ' && character != '\n'; }, ' ');
  return text;
}

}  // namespace lomond
