#include "runtime/strategy/error_recording.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/abort_handler.h"

namespace lomond {
namespace {

constinit std::atomic<CallMonitor*> recording_monitor = nullptr;

// Lomond's code in the process gets these errors only after the strategy has closed or leaked descriptors.
bool is_descriptor_error(std::string_view message) {
  return std::ranges::any_of(std::array{EBADF, ENOTSOCK, EMFILE},
                             [&](int code) { return message.ends_with(std::generic_category().message(code)); });
}

void record_internal_error() {
  if (CallMonitor* monitor = recording_monitor) monitor->has_internal_error = 1;
}

}  // namespace

void run_with_error_recording(CallMonitor& monitor, const std::function<void()>& function) {
  recording_monitor = &monitor;
  set_abort_handler(record_internal_error);
  try {
    function();
  } catch (const std::exception& error) {
    record_infrastructure_error(error);
    recording_monitor = nullptr;
    throw;
  }
  recording_monitor = nullptr;
}

void record_infrastructure_error(const std::exception& error) {
  CallMonitor* monitor = recording_monitor;
  if (monitor != nullptr && !is_descriptor_error(error.what())) monitor->has_infrastructure_error = 1;
}

}  // namespace lomond
