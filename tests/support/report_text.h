// A short text form of reports, for expected values and failure messages.
#pragma once

#include <fmt/core.h>

#include "protocol/order_messages.h"

namespace lomond {

// For example "30 filled #1 100@500 A": time, type, token, shares and price if they are not 0, and code.
inline std::string format_report_text(const Report& report) {
  constexpr std::array kTypeNames{"accepted", "rejected", "replaced", "filled", "canceled", "system"};
  std::string text = fmt::format("{} {}", report.timestamp, kTypeNames[static_cast<std::size_t>(report.type)]);
  if (report.token != 0) text += fmt::format(" #{}", report.token);
  if (report.shares != 0 || report.price != 0) text += fmt::format(" {}", report.shares);
  if (report.price != 0) text += fmt::format("@{}", report.price);
  return text + ' ' + report.code;
}

}  // namespace lomond
