// The CSV file of the `scripted` strategy.
#pragma once

#include "lomond/strategy.h"

namespace lomond {

enum class ScriptAction : std::uint8_t { kSubmit, kCancel, kModify, kReduce };

struct ScriptRow {
  std::size_t line_number = 0;
  Timestamp time = 0;
  ScriptAction action = ScriptAction::kSubmit;
  Symbol symbol;
  OrderRequest request;  // Without instrument_id. Fields that the action does not use keep their defaults.
};

// Returns the rows by time, with ties in file order. Throws InputError that names `file_name` and the line.
std::vector<ScriptRow> parse_order_script(std::string_view content, std::string_view file_name);

}  // namespace lomond
