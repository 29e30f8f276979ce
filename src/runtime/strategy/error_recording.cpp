#include "runtime/strategy/error_recording.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/abort_handler.h"
#include "base/error.h"
#include "io/process.h"

namespace lomond {
namespace {

constinit std::atomic<CallMonitor*> recording_monitor = nullptr;

// Lomond's code in the process gets these errors only after the strategy has closed or leaked descriptors.
bool is_descriptor_error(std::string_view message) {
  return std::ranges::any_of(std::array{EBADF, ENOTSOCK, EMFILE},
                             [&](int code) { return message.ends_with(std::generic_category().message(code)); });
}

void record_internal_error() {
  CallMonitor* monitor = recording_monitor;
  if (monitor != nullptr && !has_closed_sentinel(getpid(), *monitor)) monitor->has_internal_error = 1;
}

}  // namespace

void run_with_error_recording(CallMonitor& monitor, const std::function<void()>& function) {
  static const FileDescriptor sentinel = create_memory_file(0);
  struct stat status{};
  check_system_call(fstat(sentinel.get(), &status), "fstat");
  monitor.sentinel_inode = status.st_ino;
  monitor.sentinel_descriptor = sentinel.get();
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
  if (monitor != nullptr && !is_descriptor_error(error.what()) && !has_closed_sentinel(getpid(), *monitor))
    monitor->has_infrastructure_error = 1;
}

bool has_closed_sentinel(pid_t pid, const CallMonitor& monitor) {
  const int descriptor = monitor.sentinel_descriptor;
  if (descriptor < 0) return false;
  // The program wraps stat for the files of builds.
  struct statx status{};
  if (statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", pid, descriptor).c_str(), 0, STATX_INO, &status) != 0)
    return errno == ENOENT;
  return status.stx_ino != monitor.sentinel_inode;
}

}  // namespace lomond
