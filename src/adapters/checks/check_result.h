// The result of a check of one saved session: a replay or an audit. docs/reference/verdicts.md defines the two.
#pragma once

#include "runtime/stream/session_entries.h"

namespace lomond {

// The check agrees with everything that the session's stream holds.
struct CheckPassed {
  Money profit = 0;  // Of a replay.
};

// After input_count inputs, the outputs that follow the last one first differ at output_index.
struct OutputMismatch {
  std::uint64_t input_count = 0;
  std::uint64_t output_index = 0;
  std::optional<Output> output;  // The replay's, if it has that many.
};

// The strategy did not receive the inputs that its stream references, at an event in this range.
struct InputMismatch {
  std::uint64_t first_event_index = 0;
  std::uint64_t last_event_index = 0;
};

// The report after the first report_count differs, or only one of the session and the audit has it.
struct ReportMismatch {
  static constexpr std::size_t kMaxReportCount = 1024;

  std::uint64_t report_count = 0;
  std::vector<ReportInput> reports;  // The audit's, from that one on. Only `report` and `delay` are set.
};

// The check could not reach the end of the stream.
struct CheckAborted {
  std::string reason;
};

// After input_count inputs, the replay threw or crashed in a call from which the session's strategy returned.
struct ReplayFailure {
  std::uint64_t input_count = 0;
  std::string reason;
};

using CheckResult =
    std::variant<CheckPassed, OutputMismatch, InputMismatch, ReportMismatch, CheckAborted, ReplayFailure>;

// Returns whether the strategy threw or crashed. Other failures, such as a timeout or a build that cannot be loaded,
// can depend on the machine, so they prove nothing about a process that handled the same input.
inline bool is_exception_or_crash(HaltCause cause, std::string_view reason) {
  return cause == HaltCause::kStrategyFailure &&
         (reason.starts_with("exception ") || reason.starts_with("the worker ended with "));
}

}  // namespace lomond
