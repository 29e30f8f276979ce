#include "cli/exit_guard.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/error.h"
#include "cli/command.h"

namespace lomond {
namespace {

constinit std::atomic<pid_t> guarded_pid = 0;

void report_guarded_exit() {
  if (guarded_pid == getpid()) exit_with_error("the strategy ended the process before the replay had finished");
}

}  // namespace

ExitGuard::ExitGuard() {
  guarded_pid = getpid();
  std::atexit(report_guarded_exit);
  std::at_quick_exit(report_guarded_exit);
}

ExitGuard::~ExitGuard() { guarded_pid = 0; }

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
extern "C" {

void _exit(int status) {
  if (status != static_cast<int>(lomond::ExitStatus::kIncomplete)) lomond::report_guarded_exit();
  while (true) syscall(SYS_exit_group, status);
}

void _Exit(int status) noexcept { _exit(status); }

}  // extern "C"
#endif
