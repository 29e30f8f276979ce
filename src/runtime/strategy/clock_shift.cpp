#include "runtime/strategy/clock_shift.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/futex.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <ctime>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "base/next_definition.h"

// The kernel does not report the system calls of these two functions. The unwinder recognizes the second by its bytes.
extern "C" long lomond_call_kernel(long number, const greg_t* arguments);
extern "C" void lomond_return_from_signal();
asm(R"(
  .pushsection .text
  .balign 64
lomond_call_kernel:
  .cfi_startproc
  mov %rdi, %rax
  mov (%rsi), %rdi
  mov 16(%rsi), %rdx
  mov 24(%rsi), %r10
  mov 32(%rsi), %r8
  mov 40(%rsi), %r9
  mov 8(%rsi), %rsi
  syscall
  ret
  .cfi_endproc
  nop
lomond_return_from_signal:
  movq $15, %rax
  syscall
  .balign 64
  .popsection
)");

namespace lomond {
namespace {

// It changes every field of a date. The clock is ahead, because existing files can have their times on a later day too.
constexpr std::time_t kClockShiftSeconds = ((400 * 24 + 7) * 60 + 23) * 60 + 17;
constexpr greg_t kSyscallInstructionSize = 2;
constexpr greg_t kUnreportedCodeSize = 64;

// None of these takes or returns a system time, writes to a path, or creates a process, a timer or a connection to
// another program.
constexpr std::array kClockIndependentCalls{
    SYS_access,     SYS_brk,        SYS_clock_getres, SYS_close,       SYS_dup,        SYS_faccessat,
    SYS_faccessat2, SYS_fchmod,     SYS_fcntl,        SYS_fdatasync,   SYS_flock,      SYS_fsync,
    SYS_ftruncate,  SYS_getcwd,     SYS_getegid,      SYS_geteuid,     SYS_getgid,     SYS_getdents64,
    SYS_getpid,     SYS_getrandom,  SYS_getrusage,    SYS_gettid,      SYS_getuid,     SYS_lseek,
    SYS_madvise,    SYS_mbind,      SYS_mmap,         SYS_mprotect,    SYS_mremap,     SYS_munmap,
    SYS_nanosleep,  SYS_pipe2,      SYS_poll,         SYS_pread64,     SYS_prlimit64,  SYS_pwrite64,
    SYS_read,       SYS_readlink,   SYS_readlinkat,   SYS_readv,       SYS_select,     SYS_sched_getaffinity,
    SYS_sysinfo,    SYS_uname,      SYS_write,        SYS_sched_yield, SYS_writev,     SYS_epoll_create1,
    SYS_epoll_ctl,  SYS_epoll_wait, SYS_eventfd2,     SYS_getsockname, SYS_socketpair, SYS_sendto,
    SYS_recvfrom};

// The parts of /proc and /sys that have neither the system time nor the boot time.
constexpr std::array kClockIndependentPrefixes{"/proc/self/",    "/proc/cpuinfo",        "/proc/meminfo",
                                               "/proc/sys/vm/",  "/sys/devices/system/", "/sys/fs/cgroup/",
                                               "/sys/kernel/mm/"};

struct KernelSignalAction {
  void (*handler)(int, siginfo_t*, void*);
  unsigned long flags;
  void (*restorer)();
  std::uint64_t mask;
};

using SystemCallArguments = std::array<greg_t, 6>;

enum class ThreadRole : std::uint8_t { kLomond, kMain, kHelper };

constinit CallMonitor* shift_monitor = nullptr;
constinit const std::string* work_prefix = nullptr;
constinit pid_t shifted_pid = 0;
constinit timespec shift_start_time{};
constinit thread_local ThreadRole thread_role = ThreadRole::kLomond;
constinit std::atomic<bool> has_only_independent_calls = false;

// Returns the result or the negated errno.
long call_kernel(long number, const SystemCallArguments& arguments) {
  return lomond_call_kernel(number, arguments.data());
}

greg_t to_argument(const auto* pointer) { return std::bit_cast<greg_t>(pointer); }

std::string_view to_path(greg_t argument) { return argument == 0 ? "" : std::bit_cast<const char*>(argument); }

// Applies to the calling thread. Returns false if the kernel refuses.
bool start_dispatch() {
  const auto* selector = thread_role == ThreadRole::kMain ? &is_dispatching_system_calls : &has_only_independent_calls;
  return call_kernel(SYS_prctl,
                     {PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, std::bit_cast<greg_t>(&lomond_call_kernel),
                      kUnreportedCodeSize, to_argument(selector)}) == 0;
}

void stop_dispatch() { call_kernel(SYS_prctl, {PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF}); }

// The destructor follows the last output.
bool has_destructor_started() {
  const CallId call = shift_monitor->current_call.load(std::memory_order_relaxed);
  return get_call_kind(call != CallMonitor::kNoCall ? call : CallId{shift_monitor->last_call}) == CallKind::kDestructor;
}

// A helper keeps the shift while the destructor waits for it, because a deadline that it holds would be 400 days away.
bool has_shifted_clock() {
  if (thread_role != ThreadRole::kMain) return thread_role == ThreadRole::kHelper;
  return shift_monitor->current_call.load(std::memory_order_relaxed) != CallMonitor::kNoCall &&
         !has_destructor_started() && is_dispatching_system_calls;
}

[[noreturn]] void exit_for_real_clock() {
  shift_monitor->has_requested_real_clock = 1;
  call_kernel(SYS_kill, {shifted_pid, SIGKILL});  // This process can be a child of the strategy.
  call_kernel(SYS_exit_group, {});
  __builtin_unreachable();
}

// It and shift_time each store their flag before they load the other's, so one of two racing threads exits.
void end_clock_shift() {
  if (has_destructor_started()) {
    thread_role = ThreadRole::kLomond;
  } else {
    has_only_independent_calls = false;
    exit_if_clock_was_shifted();
  }
  stop_dispatch();
}

void shift_time(auto& seconds) {
  if (!has_only_independent_calls && has_destructor_started()) return;
  shift_monitor->has_read_shifted_clock = 1;
  // The successor starts in a later second than the original session.
  if (!has_only_independent_calls) exit_for_real_clock();
  seconds += kClockShiftSeconds;
}

bool is_system_clock(greg_t clock) {
  constexpr std::array kClocks{CLOCK_REALTIME, CLOCK_REALTIME_COARSE, CLOCK_REALTIME_ALARM, CLOCK_TAI};
  return std::ranges::count(kClocks, static_cast<clockid_t>(clock)) > 0;
}

// Replaces the vDSO's function of the system call kNumber, and serves that call too.
template <long kNumber>
long read_clock(greg_t first, greg_t second) {
  long result = call_kernel(kNumber, {first, second});
  if (result < 0 || !has_shifted_clock()) return result;
  if (kNumber == SYS_clock_gettime && is_system_clock(first)) shift_time(std::bit_cast<timespec*>(second)->tv_sec);
  if (kNumber == SYS_time) shift_time(result);
  if (kNumber != SYS_clock_gettime && first != 0) shift_time(*std::bit_cast<std::time_t*>(first));
  return result;
}

// A false date must not reach a file that other programs read. The working directory is private too.
bool is_private_path(greg_t argument, greg_t directory = AT_FDCWD) {
  const std::string_view path = to_path(argument);
  return path.starts_with('/') ? path.starts_with(*work_prefix) || path == "/dev/null"
                               : static_cast<int>(directory) == AT_FDCWD;
}

bool is_clock_independent_path(std::string_view path) {
  return std::ranges::any_of(kClockIndependentPrefixes, [&](const char* prefix) { return path.starts_with(prefix); });
}

long open_path(const SystemCallArguments& arguments) {
  const long descriptor = call_kernel(SYS_openat, arguments);
  struct statfs file_system{};
  call_kernel(SYS_fstatfs, {descriptor, to_argument(&file_system)});
  const bool is_kernel_file = file_system.f_type == PROC_SUPER_MAGIC || file_system.f_type == SYSFS_MAGIC;
  if (is_kernel_file && !is_clock_independent_path(to_path(arguments[1]))) end_clock_shift();
  return descriptor;
}

// Shifts the time of a change since the start of the shift. Returns whether it is one.
bool shift_file_time(auto& time) {
  const auto to_pair = [](const auto& value) {
    return std::pair<std::int64_t, std::int64_t>(value.tv_sec, value.tv_nsec);
  };
  timespec real_time{};
  call_kernel(SYS_clock_gettime, {CLOCK_REALTIME, to_argument(&real_time)});
  const bool is_new = to_pair(shift_start_time) <= to_pair(time) && to_pair(time) <= to_pair(real_time);
  if (is_new) time.tv_sec += kClockShiftSeconds;
  return is_new;
}

// A test of a data file's age would fail on a later day, but is no defect of tonight's run. The loaders of modules,
// time zones and OpenSSL make no such test, and neither does `fopen`, which queries a descriptor.
bool can_test_file_age(std::string_view path, mode_t mode) {
  const bool is_program_file = path.starts_with("/usr/") || path.starts_with("/etc/") || path.ends_with(".py") ||
                               path.ends_with(".pyc") || path.ends_with(".so") || is_clock_independent_path(path);
  return !path.empty() && !is_program_file && (S_ISREG(mode) || path.starts_with("/proc"));
}

long read_file_status(long number, const SystemCallArguments& arguments, greg_t path, greg_t buffer) {
  if (const long result = call_kernel(number, arguments); result != 0) return result;
  const auto shift_times = [&](mode_t mode, auto& modification_time, auto&... other_times) {
    if (!shift_file_time(modification_time) && can_test_file_age(to_path(path), mode)) return end_clock_shift();
    (shift_file_time(other_times), ...);
  };
  if (number == SYS_statx) {
    struct statx& status = *std::bit_cast<struct statx*>(buffer);
    shift_times(status.stx_mode, status.stx_mtime, status.stx_atime, status.stx_ctime, status.stx_btime);
  } else {
    struct stat& status = *std::bit_cast<struct stat*>(buffer);
    shift_times(status.st_mode, status.st_mtim, status.st_atim, status.st_ctim);
  }
  return 0;
}

long wait_with_deadline(long number, SystemCallArguments arguments, std::size_t index, bool is_system_time) {
  timespec deadline{};
  if (is_system_time && arguments[index] != 0) {
    deadline = *std::bit_cast<const timespec*>(arguments[index]);
    deadline.tv_sec = std::max(deadline.tv_sec, kClockShiftSeconds) - kClockShiftSeconds;
    arguments[index] = to_argument(&deadline);
  }
  return call_kernel(number, arguments);
}

// Returns the result that the call would have at the shifted time, or nullopt if it has not executed the call.
std::optional<long> execute_shifted_call(long number, const SystemCallArguments& arguments) {
  const auto execute_if = [&](bool is_independent) {
    return is_independent ? std::optional(call_kernel(number, arguments)) : std::nullopt;
  };
  switch (number) {
    case SYS_clock_gettime:
      return read_clock<SYS_clock_gettime>(arguments[0], arguments[1]);
    case SYS_gettimeofday:
      return read_clock<SYS_gettimeofday>(arguments[0], arguments[1]);
    case SYS_time:
      return read_clock<SYS_time>(arguments[0], 0);
    case SYS_fstat:
      return read_file_status(number, arguments, 0, arguments[1]);
    case SYS_newfstatat:
      return read_file_status(number, arguments, arguments[1], arguments[2]);
    case SYS_statx:
      return read_file_status(number, arguments, arguments[1], arguments[4]);
    case SYS_clock_nanosleep:
      return wait_with_deadline(number, arguments, 2, is_system_clock(arguments[0]) && arguments[1] == TIMER_ABSTIME);
    case SYS_futex:
      if ((arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET)
        return wait_with_deadline(number, arguments, 3, (arguments[1] & FUTEX_CLOCK_REALTIME) != 0);
      return execute_if((arguments[1] & FUTEX_CMD_MASK) <= FUTEX_WAKE);
    case SYS_openat:
      if ((arguments[2] & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY) return open_path(arguments);
      return execute_if(is_private_path(arguments[1], arguments[0]));
    case SYS_mkdir:
    case SYS_unlink:
      return execute_if(is_private_path(arguments[0]));
    case SYS_rename:
      return execute_if(is_private_path(arguments[0]) && is_private_path(arguments[1]));
    case SYS_ioctl:
      return execute_if(arguments[1] == TCGETS || arguments[1] == FIOCLEX || arguments[1] == FIONBIO);
    case SYS_rt_sigaction: {  // The kernel kills a process that makes a system call while SIGSYS is blocked.
      const auto* action = std::bit_cast<const KernelSignalAction*>(arguments[1]);
      return execute_if(action == nullptr || (arguments[0] != SIGSYS && action->mask == 0));
    }
    default:
      return execute_if(number == SYS_pselect6 ? arguments[5] == 0
                                               : std::ranges::count(kClockIndependentCalls, number) > 0);
  }
}

void handle_system_call(int, siginfo_t* information, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (!has_shifted_clock()) {
    thread_role == ThreadRole::kMain ? void(is_dispatching_system_calls = false) : stop_dispatch();
  } else {
    const SystemCallArguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                        registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
    const bool is_shifted = has_only_independent_calls && information->si_arch == AUDIT_ARCH_X86_64;
    if (const auto result = is_shifted ? execute_shifted_call(information->si_syscall, arguments) : std::nullopt) {
      registers[REG_RAX] = *result;
      return;
    }
    end_clock_shift();
  }
  registers[REG_RIP] -= kSyscallInstructionSize;  // The thread repeats the call, which the kernel then executes.
}

// Returns false if the kernel refuses.
bool install_signal_handler() {
  constexpr unsigned long kHasRestorer = 0x04000000;
  static std::array<char, 64 << 10> signal_stack;  // A strategy's coroutines can have small stacks.
  const stack_t stack{.ss_sp = signal_stack.data(), .ss_flags = 0, .ss_size = signal_stack.size()};
  const KernelSignalAction action{handle_system_call, SA_SIGINFO | SA_ONSTACK | SA_NODEFER | kHasRestorer,
                                  lomond_return_from_signal, 0};
  return sigaltstack(&stack, nullptr) == 0 &&
         call_kernel(SYS_rt_sigaction, {SIGSYS, to_argument(&action), 0, sizeof(action.mask)}) == 0;
}

// Overwrites the start of a function in this process's copy of the vDSO. Returns false if it cannot.
bool replace_vdso_function(const char* name, long (*replacement)(greg_t, greg_t)) {
  constexpr std::uintptr_t kFunctionAlignment = 16;  // The shortest function then has space for the jump.
  std::array<std::uint8_t, 12> jump{0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0};  // movabs to rax; jmp *rax
  std::memcpy(&jump[2], static_cast<const void*>(&replacement), sizeof(replacement));
  void* const vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  const auto address = std::bit_cast<std::uintptr_t>(vdso != nullptr ? dlsym(vdso, name) : nullptr);
  const FileDescriptor memory(open("/proc/self/mem", O_WRONLY | O_CLOEXEC));
  return address != 0 && address % kFunctionAlignment == 0 &&
         pwrite(memory.get(), jump.data(), jump.size(), static_cast<off_t>(address)) == std::ssize(jump);
}

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
};

void* run_helper_thread(void* owned_start) {
  const ThreadStart start = *std::unique_ptr<ThreadStart>(static_cast<ThreadStart*>(owned_start));
  // The C library blocks all signals at the end of a thread, also after pthread_exit.
  struct Dispatch {
    ~Dispatch() { stop_dispatch(); }
  } const dispatch;
  thread_role = ThreadRole::kHelper;
  start_dispatch();
  return start.function(start.argument);
}

}  // namespace

void shift_system_clock(CallMonitor& monitor, const Path& work_directory) {
#ifdef LOMOND_HAS_SANITIZER
  constexpr bool kHasSanitizer = true;
#else
  constexpr bool kHasSanitizer = false;
#endif
  if (kHasSanitizer) return;
  shift_monitor = &monitor;
  work_prefix = new std::string(std::filesystem::weakly_canonical(work_directory) / "");
  shifted_pid = getpid();
  clock_gettime(CLOCK_REALTIME_COARSE, &shift_start_time);  // File times come from this clock.
  thread_role = ThreadRole::kMain;
  // Without these, a reading of the clock would go unnoticed, so the replay needs the later start in any case.
  if (!replace_vdso_function("__vdso_clock_gettime", read_clock<SYS_clock_gettime>) ||
      !replace_vdso_function("__vdso_gettimeofday", read_clock<SYS_gettimeofday>) ||
      !replace_vdso_function("__vdso_time", read_clock<SYS_time>))
    exit_for_real_clock();
  has_only_independent_calls = install_signal_handler() && start_dispatch();
}

void exit_if_clock_was_shifted() {
  if (thread_role != ThreadRole::kLomond && shift_monitor->has_read_shifted_clock != 0) exit_for_real_clock();
}

// The C library blocks all signals while it starts a thread. A thread that starts in another way ends the shift.
int create_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*), void* argument) {
  const auto create = LOMOND_NEXT_DEFINITION(pthread_create);
  if (!has_only_independent_calls || !has_shifted_clock()) return create(thread, attributes, start, argument);
  // Attributes can block SIGSYS in the new thread.
  if (sigset_t mask; attributes != nullptr && pthread_attr_getsigmask_np(attributes, &mask) == 0) {
    end_clock_shift();
    return create(thread, attributes, start, argument);
  }
  auto* const helper_start = new (std::nothrow) ThreadStart{start, argument};
  if (helper_start == nullptr) return EAGAIN;
  stop_dispatch();
  const int error = create(thread, attributes, run_helper_thread, helper_start);
  start_dispatch();
  if (error != 0) delete helper_start;
  return error;
}

}  // namespace lomond
