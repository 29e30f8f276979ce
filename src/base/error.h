// Operational errors and invariant checks.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <string_view>

namespace lomond {

// A failure that is not a bug: a full disk, a damaged record, a malformed frame.
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Error(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

// Invalid usage or input from the user. Commands exit with status 2.
class InputError : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void throw_system_error(std::string_view operation);

// Returns `result`, or throws an Error that names `operation` and errno if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) throw_system_error(operation);
  return result;
}

// Prints the message as main would, and exits at once with status 3. For code that no exception can leave.
[[noreturn]] void exit_with_error(std::string_view message);

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition, const std::string& message);

}  // namespace lomond

// Stops the process if an invariant is broken, in every build type. The message names the values.
#define LOMOND_CHECK(condition, ...)                                                                  \
  do {                                                                                                \
    if (!(condition)) [[unlikely]] {                                                                  \
      ::lomond::abort_on_failed_check(__FILE_NAME__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                                 \
  } while (false)
