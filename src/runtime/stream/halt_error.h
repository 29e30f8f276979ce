#pragma once

#include "base/error.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

// Ends one session for good. Any other exception leaves its stream open for a restarted worker.
class HaltError : public Error {
 public:
  template <typename... Arguments>
  HaltError(HaltCause cause, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : Error(format, std::forward<Arguments>(arguments)...), cause_(cause) {}

  HaltCause get_cause() const { return cause_; }

 private:
  HaltCause cause_;
};

// A halt during the handling of an input.
class InputHaltError : public HaltError {
 public:
  explicit InputHaltError(const HaltError& error) : HaltError(error) {}
};

// A failure of the machine or of Lomond, such as a full disk or a damaged file of the run. Unlike any other exception,
// it halts no session even if it ends one of the strategy's calls. Its message must be a single line.
class InfrastructureError : public Error {
 public:
  using Error::Error;
};

}  // namespace lomond
