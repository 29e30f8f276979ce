#include "runtime/strategy/call_monitor.h"

#include "base/error.h"

namespace lomond {

std::string describe_call(CallId call) {
  const std::uint64_t event_index = get_call_event_index(call);
  switch (get_call_kind(call)) {
    case CallKind::kInput:
      return fmt::format("the callback for event {}", event_index);
    case CallKind::kConstructor:
      return "the constructor";
    case CallKind::kStart:
      return "on_start";
    case CallKind::kLoad:
      return fmt::format("on_load before event {}", event_index);
    case CallKind::kSave:
      return fmt::format("on_save before event {}", event_index);
    case CallKind::kStop:
      return "on_stop";
    case CallKind::kDestructor:
      return "the destructor";
  }
  return "none of the strategy's calls";
}

CallMonitor::FailedCheckRecord CallMonitor::FailedCheckRecord::from_output(CallId call, const Output& output) {
  const auto& check = std::get<FailedCheck>(output.command);
  FailedCheckRecord record{.call = call,
                           .input_count = output.input_count,
                           .time = output.time,
                           .symbol = check.symbol,
                           .believed_position = check.believed_position,
                           .actual_position = check.actual_position};
  record.name_size = check.name.copy(record.name.data(), record.name.size());
  return record;
}

Output CallMonitor::FailedCheckRecord::to_output() const {
  return {input_count, time, FailedCheck{std::string(get_name()), symbol, believed_position, actual_position}};
}

void CallMonitor::set_fatal_call(CallId call, HaltCause cause, std::string_view reason) {
  fatal_call = call;
  fatal_cause = cause;
  fatal_reason = {};
  reason.copy(fatal_reason.data(), fatal_reason.size() - 1);
}

}  // namespace lomond
