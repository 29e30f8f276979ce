#include "strategies/order_script.h"

#include <unordered_map>

#include "base/error.h"
#include "base/text/csv.h"
#include "base/text/suggestion.h"
#include "base/text/text.h"
#include "base/text/units.h"

namespace lomond {
namespace {

// Values up to the width of the OUCH field are sent, so that a script can test the venue's rejections.
constexpr std::int64_t kMaxFieldValue = std::numeric_limits<std::uint32_t>::max();

// Returns the index of `text` in `names`, in any letter case.
std::size_t parse_choice(std::string_view text, const std::vector<std::string>& names) {
  const auto name = std::ranges::find(names, to_lowercase(text));
  if (name == names.end()) throw InputError("unknown value {}{}", quote_text(text), suggest_or_list_names(text, names));
  return name - names.begin();
}

std::int64_t parse_integer(std::string_view text, std::int64_t minimum, std::int64_t maximum) {
  const std::int64_t value = parse_decimal(text, 0);
  // "100.0" is how pandas writes an integer column with empty cells, but "1.000" can mean 1 or 1000.
  if (text.ends_with(".000")) throw InputError("{} is ambiguous; write digits only", quote_text(text));
  if (value < minimum || value > maximum) throw InputError("{} is not from {} to {}", value, minimum, maximum);
  return value;
}

ScriptAction parse_action(std::string_view text) {
  return static_cast<ScriptAction>(parse_choice(text, {"submit", "cancel", "modify", "reduce"}));
}

ClientOrderId parse_order_id(std::string_view text) { return parse_integer(text, 1, INT64_MAX); }

Side parse_side(std::string_view text) { return static_cast<Side>(parse_choice(text, {"buy", "sell"})); }

Quantity parse_quantity(std::string_view text) { return parse_integer(text, 0, kMaxFieldValue); }

Price parse_limit_price(std::string_view text) {
  const Price price = to_lowercase(text) == "market" ? kMarketPrice : parse_price(text);
  if (price > kMaxFieldValue) throw InputError("{} exceeds {}", format_price(price), format_price(kMaxFieldValue));
  return price;
}

TimeInForce parse_time_in_force(std::string_view text) {
  if (text.empty()) return kDay;
  if (text[0] >= '0' && text[0] <= '9') return static_cast<TimeInForce>(parse_integer(text, 0, kSystemHours));
  return std::array{kDay, kImmediateOrCancel, kSystemHours, kOnOpen,
                    kOnClose}[parse_choice(text, {"day", "ioc", "system_hours", "on_open", "on_close"})];
}

bool parse_boolean(std::string_view text) {
  return !text.empty() && parse_choice(text, {"false", "true", "no", "yes", "0", "1"}) % 2 == 1;
}

template <typename Value>
Value parse_field(const CsvReader& reader, std::string_view column, Value (*parse_text)(std::string_view)) {
  try {
    return parse_text(reader.get_field(column));
  } catch (const InputError& error) {
    throw InputError("column '{}': {}", column,
                     reader.get_field(column).empty() ? "a value is required" : error.what());
  }
}

ScriptRow parse_row(const CsvReader& reader) {
  ScriptRow row{reader.get_line_number(), parse_field(reader, "time", parse_time_of_day),
                parse_field(reader, "action", parse_action)};
  row.request.client_order_id = parse_field(reader, "client_order_id", parse_order_id);
  if (row.action == ScriptAction::kCancel) return row;
  row.request.quantity = parse_field(reader, "quantity", parse_quantity);
  if (row.action == ScriptAction::kReduce) return row;
  row.request.price = parse_field(reader, "price", parse_limit_price);
  if (row.action == ScriptAction::kModify) return row;
  row.symbol = parse_field(reader, "symbol", parse_symbol);
  row.request.side = parse_field(reader, "side", parse_side);
  row.request.time_in_force = parse_field(reader, "time_in_force", parse_time_in_force);
  row.request.post_only = parse_field(reader, "post_only", parse_boolean);
  return row;
}

// An unknown column is an error, because a misspelled optional one would change the orders silently.
void check_columns(const CsvReader& reader) {
  const std::vector<std::string> names = {"time",  "action",   "client_order_id", "symbol",    "side",
                                          "price", "quantity", "time_in_force",   "post_only", "comment"};
  for (const std::string& column : reader.get_columns()) {
    if (!column.empty() && std::ranges::count(names, column) == 0) {
      throw InputError("unknown column {}{}", quote_text(column), suggest_or_list_names(column, names));
    }
  }
}

}  // namespace

std::vector<ScriptRow> parse_order_script(std::string_view content, std::string_view file_name) {
  std::vector<ScriptRow> rows;
  read_csv(content, file_name, [&](CsvReader& reader) {
    reader.read_header("action");
    check_columns(reader);
    std::unordered_map<ClientOrderId, std::size_t> submission_lines;
    while (reader.read_row()) {
      const ScriptRow& row = rows.emplace_back(parse_row(reader));
      if (row.action != ScriptAction::kSubmit) continue;
      const auto [entry, is_new] = submission_lines.emplace(row.request.client_order_id, row.line_number);
      if (!is_new) throw InputError("client_order_id {} is already submitted on line {}", entry->first, entry->second);
    }
  });
  std::ranges::stable_sort(rows, {}, &ScriptRow::time);
  return rows;
}

}  // namespace lomond
