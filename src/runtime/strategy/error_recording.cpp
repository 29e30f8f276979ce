#include "runtime/strategy/error_recording.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <system_error>

#include "base/abort_handler.h"
#include "base/error.h"
#include "io/owned_descriptors.h"
#include "io/process.h"
#include "runtime/strategy/allocation_failure.h"
#include "runtime/strategy/crash_location.h"

namespace lomond {
namespace {

constinit std::atomic<CallMonitor*> recording_monitor = nullptr;
constinit pid_t recording_pid = 0;
constinit CallMonitor::FailedCheckRecord* protected_check = nullptr;

// Lomond's code in the process gets these errors only after the strategy has closed or leaked descriptors.
bool is_descriptor_error(std::string_view message) {
  return std::ranges::any_of(std::array{EBADF, ENOTSOCK, EMFILE},
                             [&](int code) { return message.ends_with(std::generic_category().message(code)); });
}

void record_internal_error() {
  CallMonitor* monitor = recording_monitor;
  if (monitor != nullptr && !has_closed_descriptor(getpid(), *monitor)) monitor->has_internal_error = 1;
}

// A strategy's child shares the monitor, but neither the descriptors nor the exit.
template <std::atomic<int> CallMonitor::* kFlag>
void set_process_flag() {
  CallMonitor* monitor = recording_monitor;
  if (monitor != nullptr && getpid() == recording_pid) monitor->*kFlag = 1;
}

bool set_check_protection(int protection) {
  return mprotect(protected_check, sizeof(*protected_check), protection) == 0;
}

void set_recording_monitor(CallMonitor* monitor) {
  recording_monitor = monitor;
  set_allocation_failure_flag(monitor != nullptr ? &monitor->has_failed_allocation : nullptr);
}

}  // namespace

void run_with_error_recording(CallMonitor& monitor, const std::function<void()>& function) {
  static const FileDescriptor sentinel = create_memory_file(0);
  struct stat status{};
  check_system_call(fstat(sentinel.get(), &status), "fstat");
  monitor.sentinel_inode = status.st_ino;
  monitor.sentinel_descriptor = sentinel.get();
  static const SharedMapping check_page(FileDescriptor(monitor.check_descriptor).get(), true);
  protected_check = check_page.get_data<CallMonitor::FailedCheckRecord>();
  set_check_protection(PROT_READ);
  recording_pid = getpid();
  set_recording_monitor(&monitor);
  set_abort_handler(record_internal_error);
  set_own_crash_handler(set_process_flag<&CallMonitor::has_crashed_in_lomond>);
  set_foreign_close_handler(set_process_flag<&CallMonitor::has_lost_descriptor>);
  try {
    function();
  } catch (const std::exception& error) {
    record_infrastructure_error(error);
    set_recording_monitor(nullptr);
    throw;
  }
  set_recording_monitor(nullptr);
}

void record_failed_check(const CallMonitor::FailedCheckRecord& check) {
  if (protected_check == nullptr || !set_check_protection(PROT_READ | PROT_WRITE)) return;
  // The process can be killed during the copy, so `call` validates the record only afterwards.
  CallMonitor::FailedCheckRecord values = check;
  values.call = CallMonitor::kNoCall;
  *protected_check = values;
  std::atomic_signal_fence(std::memory_order_release);
  protected_check->call = check.call;
  set_check_protection(PROT_READ);
}

void record_infrastructure_error(const std::exception& error) {
  CallMonitor* monitor = recording_monitor;
  if (monitor != nullptr && !is_descriptor_error(error.what()) && !has_closed_descriptor(getpid(), *monitor))
    monitor->has_infrastructure_error = 1;
}

bool has_closed_descriptor(pid_t pid, const CallMonitor& monitor) {
  if (monitor.has_lost_descriptor != 0) return true;
  const int descriptor = monitor.sentinel_descriptor;
  if (descriptor < 0) return false;
  struct statx status{};
  if (statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", pid, descriptor).c_str(), 0, STATX_INO, &status) != 0)
    return errno == ENOENT;
  return status.stx_ino != monitor.sentinel_inode;
}

}  // namespace lomond
