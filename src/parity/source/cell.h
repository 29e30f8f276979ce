// One value of an export or a verdict, and its JSON and CSV forms.
#pragma once

#include <string>
#include <variant>

#include "lomond/types.h"

namespace lomond {

// A Price or Money, written as an exact decimal number.
struct Dollars {
  std::int64_t amount = 0;

  bool operator==(const Dollars&) const = default;
};

// A double that compares by its bits.
struct DoubleBits {
  std::uint64_t bits = 0;

  bool operator==(const DoubleBits&) const = default;
};

using Cell = std::variant<std::monostate, bool, std::int64_t, std::uint64_t, Dollars, DoubleBits, std::string_view>;

// The output is valid UTF-8 whatever bytes a text has, and is safe inside an HTML script element.
void append_json_cell(std::string& output, const Cell& cell);
// A text that a spreadsheet would evaluate as a formula gets a leading apostrophe.
void append_csv_cell(std::string& output, const Cell& cell);

}  // namespace lomond
