#include "runtime/strategy/clock_shift.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/futex.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <string_view>

#include "base/next_definition.h"
#include "base/planted_bug.h"

namespace lomond {
namespace {

// It changes every field of a date.
constexpr std::time_t kClockShiftSeconds = ((400 * 24 + 7) * 60 + 23) * 60 + 17;
constexpr greg_t kSyscallInstructionSize = 2;
constexpr std::size_t kSignalReturnCodeSize = 16;

// None of these takes a time, or creates a thread, a process, a timer or a connection.
constexpr std::array kClockIndependentCalls{
    SYS_access,       SYS_brk,      SYS_clock_getres, SYS_clock_gettime, SYS_close,      SYS_faccessat,
    SYS_faccessat2,   SYS_fcntl,    SYS_fstat,        SYS_getcwd,        SYS_getdents64, SYS_getegid,
    SYS_geteuid,      SYS_getgid,   SYS_getpid,       SYS_getrandom,     SYS_getrusage,  SYS_gettid,
    SYS_gettimeofday, SYS_getuid,   SYS_lseek,        SYS_lstat,         SYS_madvise,    SYS_mmap,
    SYS_mprotect,     SYS_mremap,   SYS_munmap,       SYS_newfstatat,    SYS_pread64,    SYS_prlimit64,
    SYS_read,         SYS_readlink, SYS_readlinkat,   SYS_readv,         SYS_stat,       SYS_sched_getaffinity,
    SYS_statx,        SYS_sysinfo,  SYS_time,         SYS_uname,         SYS_write,      SYS_writev};

struct KernelSignalAction {
  void* handler;
  unsigned long flags;
  void* restorer;
  std::uint64_t mask;
};

using SystemCallArguments = std::array<greg_t, 6>;

constinit CallMonitor* shift_monitor = nullptr;
constinit pid_t shifted_pid = 0;
constinit thread_local bool is_shifted_thread = false;
constinit std::atomic<bool> has_only_independent_calls = false;

bool is_clock_independent(long number, const SystemCallArguments& arguments) {
  switch (number) {
    case SYS_openat:  // A written file gets the real time.
      return (arguments[2] & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY;
    case SYS_futex:
      return (arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAKE;
    case SYS_ioctl:
      return arguments[1] == TCGETS || arguments[1] == FIOCLEX;
    case SYS_rt_sigaction: {  // The kernel kills a process that makes a system call while SIGSYS is blocked.
      const auto* action = std::bit_cast<const KernelSignalAction*>(arguments[1]);
      return action == nullptr || (arguments[0] != SIGSYS && action->mask == 0);
    }
    default:
      return std::ranges::count(kClockIndependentCalls, number) > 0;
  }
}

// The loaders of modules, time zones and OpenSSL query these files, and never compare their times with the clock.
bool is_program_file(std::string_view path) {
  return path.starts_with("/usr/") || path.starts_with("/etc/") || path.ends_with(".py") || path.ends_with(".pyc") ||
         path.ends_with(".so");
}

// Whether a successful call has returned the real times of a data file that it names. Every `fopen` queries its
// descriptor, so that does not count.
bool has_returned_file_time(long number, const SystemCallArguments& arguments) {
  const bool has_directory = number == SYS_newfstatat || number == SYS_statx;
  if (!has_directory && number != SYS_stat && number != SYS_lstat) return false;
  const char* path = std::bit_cast<const char*>(arguments[has_directory ? 1 : 0]);
  const mode_t mode = number == SYS_statx
                          ? std::bit_cast<const struct statx*>(arguments[4])->stx_mode
                          : std::bit_cast<const struct stat*>(arguments[has_directory ? 2 : 1])->st_mode;
  return S_ISREG(mode) && path != nullptr && *path != 0 && !is_program_file(path);
}

// The destructor follows the last output.
bool is_in_compared_call() {
  const CallId call = shift_monitor->current_call.load(std::memory_order_relaxed);
  return call != CallMonitor::kNoCall && get_call_kind(call) != CallKind::kDestructor;
}

[[noreturn]] void exit_for_real_clock() {
  is_dispatching_system_calls = false;
  shift_monitor->has_requested_real_clock = 1;
  kill(shifted_pid, SIGKILL);  // This process can be a child of the strategy.
  _exit(0);
}

void end_clock_shift() {
  exit_if_clock_was_shifted();
  has_only_independent_calls = false;
  prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0, 0, 0);
}

void handle_system_call(int, siginfo_t* information, void* context) {
  is_dispatching_system_calls = false;
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const SystemCallArguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                      registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
  const int saved_errno = errno;
  if (!is_in_compared_call()) {
    registers[REG_RIP] -= kSyscallInstructionSize;
  } else if (information->si_arch == AUDIT_ARCH_X86_64 && is_clock_independent(information->si_syscall, arguments)) {
    const long result = syscall(information->si_syscall, arguments[0], arguments[1], arguments[2], arguments[3],
                                arguments[4], arguments[5]);
    registers[REG_RAX] = result == -1 ? -errno : result;
    if (result == 0 && has_returned_file_time(information->si_syscall, arguments)) end_clock_shift();
    is_dispatching_system_calls = has_only_independent_calls.load();
  } else {
    end_clock_shift();
    registers[REG_RIP] -= kSyscallInstructionSize;
  }
  errno = saved_errno;
}

// Returns false if the kernel refuses.
[[maybe_unused]] bool dispatch_system_calls() {
  static std::array<char, 64 << 10> signal_stack;  // A strategy's coroutines can have small stacks.
  const stack_t stack{.ss_sp = signal_stack.data(), .ss_flags = 0, .ss_size = signal_stack.size()};
  struct sigaction action{};
  action.sa_sigaction = handle_system_call;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  return sigaltstack(&stack, nullptr) == 0 && sigaction(SIGSYS, &action, nullptr) == 0 &&
         sigaction(SIGSYS, nullptr, &action) == 0 &&
         prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, action.sa_restorer, kSignalReturnCodeSize,
               &is_dispatching_system_calls) == 0;
}

[[maybe_unused]] void shift_system_time(std::time_t& seconds) {
  if (!is_shifted_thread || !is_in_compared_call()) return;
  if (has_only_independent_calls) {
    shift_monitor->has_read_shifted_clock = 1;
    seconds -= kClockShiftSeconds;
  } else {
    exit_for_real_clock();  // The successor starts in a later second than the original session.
  }
}

}  // namespace

void shift_system_clock([[maybe_unused]] CallMonitor& monitor) {
#ifndef LOMOND_HAS_SANITIZER
  shift_monitor = &monitor;
  shifted_pid = getpid();
  is_shifted_thread = true;
  has_only_independent_calls = dispatch_system_calls();
#endif
}

void exit_if_clock_was_shifted() {
  if (is_shifted_thread && shift_monitor->has_read_shifted_clock != 0) exit_for_real_clock();
}

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
extern "C" {

int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const int status = LOMOND_NEXT_DEFINITION(clock_gettime)(clock, result);
  const bool is_system_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
  if (status == 0 && is_system_clock) lomond::shift_system_time(result->tv_sec);
  return status;
}

int gettimeofday(timeval* result, void* time_zone) noexcept {
  const int status = LOMOND_NEXT_DEFINITION(gettimeofday)(result, time_zone);
  if (status == 0) lomond::shift_system_time(result->tv_sec);
  return status;
}

int timespec_get(timespec* result, int base) noexcept {
  if (lomond::is_bug_planted("invalid_time_address")) result = reinterpret_cast<timespec*>(alignof(timespec));
  const int status = LOMOND_NEXT_DEFINITION(timespec_get)(result, base);
  if (status == TIME_UTC) lomond::shift_system_time(result->tv_sec);
  return status;
}

std::time_t time(std::time_t* result) noexcept {
  std::time_t seconds = LOMOND_NEXT_DEFINITION(time)(nullptr);
  lomond::shift_system_time(seconds);
  if (result != nullptr) *result = seconds;
  return seconds;
}

}  // extern "C"
#endif
