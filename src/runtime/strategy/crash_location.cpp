#include "runtime/strategy/crash_location.h"

#include <unwind.h>

#include <atomic>
#include <csignal>

#include "runtime/strategy/library_name.h"

namespace lomond {
namespace {

constinit std::atomic<void (*)()> own_crash_handler = nullptr;

// `has_reached_fault` points to a bool that is false for the frames of the signal handler.
_Unwind_Reason_Code inspect_crash_frame(_Unwind_Context* frame, void* has_reached_fault) {
  int is_interrupted = 0;
  auto* address = reinterpret_cast<void*>(_Unwind_GetIPInfo(frame, &is_interrupted));
  if (is_interrupted != 0) *static_cast<bool*>(has_reached_fault) = true;
  if (!*static_cast<bool*>(has_reached_fault)) return _URC_NO_REASON;
  const std::optional<std::string_view> name = find_library_name(address);
  if (name == "libc.so.6" || name == "linux-vdso.so.1") return _URC_NO_REASON;
  if (name == "" || name == "liblomond_python.so") own_crash_handler.load()();
  return _URC_END_OF_STACK;
}

[[maybe_unused]] void handle_fault_signal(int number, siginfo_t* information, void* /*context*/) {
  const bool is_from_kernel = information->si_code > 0;
  bool has_reached_fault = false;
  if (is_from_kernel) _Unwind_Backtrace(inspect_crash_frame, &has_reached_fault);
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

// Without an alternate stack, the kernel ends a process whose stack overflows, and that counts as the strategy's crash.
void set_own_crash_handler(void (*handler)()) {
  own_crash_handler = handler;
#ifndef LOMOND_HAS_SANITIZER
  struct sigaction action{};
  action.sa_sigaction = handle_fault_signal;
  action.sa_flags = SA_SIGINFO;
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigaction(number, &action, nullptr);
#endif
}

}  // namespace lomond
