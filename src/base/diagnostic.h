// Messages for the user on standard error.
#pragma once

#include <fmt/core.h>

#include <cstdio>

namespace lomond {

// Unlike fmt::print, it does not throw if the write fails: a log that cannot be written is no reason to stop.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace lomond
