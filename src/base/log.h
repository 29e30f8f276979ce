// Structured logging: one logfmt line on standard error per call.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace lomond {

// Sets the `node` field of later lines. Call it before starting threads.
void set_log_name(std::string name);
void write_log_line(std::string_view level, std::string_view message);
// Whether some thread is in write_log_line, where a stalled disk holds it.
bool is_log_write_pending();

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_line("info", fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_line("error", fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace lomond
