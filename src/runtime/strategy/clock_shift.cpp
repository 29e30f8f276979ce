#include "runtime/strategy/clock_shift.h"

#include <mqueue.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/time.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <ctime>
#include <new>
#include <optional>
#include <utility>

#include "base/next_definition.h"
#include "base/planted_bug.h"
#include "runtime/strategy/library_name.h"

namespace lomond {
namespace {

// It changes every field of a date. Clocks are only set back: the kernel would wait that long for a later deadline.
constexpr std::time_t kClockShiftSeconds = ((400 * 24 + 7) * 60 + 23) * 60 + 17;

// They compare the time with that of a certificate or ticket from another machine.
constexpr std::array kAuthenticationLibraries{"libcrypto.", "libcrypto-", "libssl",  "libgnutls", "libnspr4",
                                              "libmbed",    "libwolfssl", "libkrb5", "libgssapi"};

constinit thread_local const CallMonitor* shifted_monitor = nullptr;
// A forked child shares the monitor, which goes on showing its parent's calls.
constinit thread_local bool is_forked_thread = false;
constinit thread_local bool was_shifted_at_fork = false;
constinit thread_local bool is_pool_thread = false;
// The last call in which this thread has forked.
constinit thread_local std::optional<std::pair<CallId, std::uint64_t>> forking_call;
// Any thread can wait for a deadline that a callback has computed.
constinit std::atomic<std::time_t> clock_lag_seconds = 0;

bool is_in_authentication_library(void* address) {
  const std::string_view name = find_library_name(address).value_or("");
  return std::ranges::any_of(kAuthenticationLibraries, [name](const char* prefix) { return name.starts_with(prefix); });
}

bool is_clock_shifted() {
  if (is_forked_thread) return was_shifted_at_fork;
  return shifted_monitor != nullptr &&
         shifted_monitor->current_call.load(std::memory_order_relaxed) != CallMonitor::kNoCall;
}

// All calls of a forked child count as one.
std::pair<CallId, std::uint64_t> identify_current_call() {
  if (is_forked_thread) return {CallMonitor::kNoCall, 0};
  return {shifted_monitor->current_call.load(), shifted_monitor->other_call_count.load()};
}

void prepare_fork() {
  if (is_clock_shifted()) forking_call = identify_current_call();
  was_shifted_at_fork = is_clock_shifted() || is_pool_thread;
}

struct PoolThreadStart {
  void* (*start)(void*);
  void* argument;
};

void* run_pool_thread(void* argument) {
  const PoolThreadStart thread = *static_cast<PoolThreadStart*>(argument);
  delete static_cast<PoolThreadStart*>(argument);
  is_pool_thread = true;
  return thread.start(thread.argument);
}

[[maybe_unused]] void shift_system_time(std::time_t& seconds, void* caller_address) {
  if (is_clock_shifted() && !is_in_authentication_library(caller_address)) seconds -= clock_lag_seconds;
}

// Converts a deadline on the shifted clock to the real one. A condition variable does not reveal its clock, but the
// deadlines of the real and the monotonic clocks are hundreds of days away from the shifted time.
class RealDeadline {
 public:
  [[maybe_unused]] explicit RealDeadline(const timespec* deadline) : deadline_(deadline) {
    const std::time_t lag_seconds = clock_lag_seconds;
    if (lag_seconds == 0 || deadline == nullptr) return;
    const std::time_t shifted_time = LOMOND_NEXT_DEFINITION(time)(nullptr) - lag_seconds;
    if (deadline->tv_sec < shifted_time - kClockShiftSeconds / 2 ||
        deadline->tv_sec > shifted_time + kClockShiftSeconds / 2)
      return;
    converted_deadline_ = {deadline->tv_sec + lag_seconds, deadline->tv_nsec};
    deadline_ = &converted_deadline_;
  }
  RealDeadline(const RealDeadline&) = delete;
  RealDeadline& operator=(const RealDeadline&) = delete;

  [[maybe_unused]] const timespec* get() const { return deadline_; }

 private:
  const timespec* deadline_;
  timespec converted_deadline_{};
};

}  // namespace

ClockShift::ClockShift(const CallMonitor& monitor, std::string_view path) {
  if (path == "sim") return;
  clock_lag_seconds = path == "live" ? kClockShiftSeconds : 2 * kClockShiftSeconds;
  shifted_monitor = &monitor;
  pthread_atfork(prepare_fork, nullptr, [] { is_forked_thread = true; });
}

ClockShift::~ClockShift() { shifted_monitor = nullptr; }

int create_thread_with_fork_clock(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                                  void* argument) {
  const auto create_thread = LOMOND_NEXT_DEFINITION(pthread_create);
  if (!is_pool_thread && (!is_clock_shifted() || forking_call != identify_current_call()))
    return create_thread(thread, attributes, start, argument);
  auto* const pool_thread = new (std::nothrow) PoolThreadStart{start, argument};
  const int error = pool_thread != nullptr ? create_thread(thread, attributes, run_pool_thread, pool_thread) : EAGAIN;
  if (error != 0) delete pool_thread;
  return error;
}

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names of functions and types.
// Defines the two functions that wait for an Object until a deadline, on its default clock and on a given one.
#define LOMOND_WRAP_TIMED_WAITS(Object, timed_wait, clock_wait, is_noexcept)                        \
  int timed_wait(Object* object, const timespec* deadline) noexcept(is_noexcept) {                  \
    return LOMOND_NEXT_DEFINITION(timed_wait)(object, lomond::RealDeadline(deadline).get());        \
  }                                                                                                 \
  int clock_wait(Object* object, clockid_t clock, const timespec* deadline) noexcept(is_noexcept) { \
    return LOMOND_NEXT_DEFINITION(clock_wait)(object, clock, lomond::RealDeadline(deadline).get()); \
  }
// NOLINTEND(bugprone-macro-parentheses)

extern "C" {

int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const int status = LOMOND_NEXT_DEFINITION(clock_gettime)(clock, result);
  const bool is_system_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
  if (status == 0 && is_system_clock) lomond::shift_system_time(result->tv_sec, __builtin_return_address(0));
  return status;
}

int gettimeofday(timeval* result, void* time_zone) noexcept {
  const int status = LOMOND_NEXT_DEFINITION(gettimeofday)(result, time_zone);
  if (status == 0) lomond::shift_system_time(result->tv_sec, __builtin_return_address(0));
  return status;
}

int timespec_get(timespec* result, int base) noexcept {
  if (lomond::is_bug_planted("invalid_time_address")) result = reinterpret_cast<timespec*>(alignof(timespec));
  const int status = LOMOND_NEXT_DEFINITION(timespec_get)(result, base);
  if (status == TIME_UTC) lomond::shift_system_time(result->tv_sec, __builtin_return_address(0));
  return status;
}

std::time_t time(std::time_t* result) noexcept {
  std::time_t seconds = LOMOND_NEXT_DEFINITION(time)(nullptr);
  lomond::shift_system_time(seconds, __builtin_return_address(0));
  if (result != nullptr) *result = seconds;
  return seconds;
}

LOMOND_WRAP_TIMED_WAITS(sem_t, sem_timedwait, sem_clockwait, false)
LOMOND_WRAP_TIMED_WAITS(pthread_mutex_t, pthread_mutex_timedlock, pthread_mutex_clocklock, true)
LOMOND_WRAP_TIMED_WAITS(pthread_rwlock_t, pthread_rwlock_timedrdlock, pthread_rwlock_clockrdlock, true)
LOMOND_WRAP_TIMED_WAITS(pthread_rwlock_t, pthread_rwlock_timedwrlock, pthread_rwlock_clockwrlock, true)

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
#ifdef __x86_64__
  // Before glibc 2.36, dlsym returns the function's obsolete version.
  static const auto wait_until =
      reinterpret_cast<decltype(&pthread_cond_timedwait)>(dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2"));
#else
  const auto wait_until = LOMOND_NEXT_DEFINITION(pthread_cond_timedwait);
#endif
  return wait_until(condition, mutex, lomond::RealDeadline(deadline).get());
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  return LOMOND_NEXT_DEFINITION(pthread_cond_clockwait)(condition, mutex, clock, lomond::RealDeadline(deadline).get());
}

int pthread_timedjoin_np(pthread_t thread, void** result, const timespec* deadline) {
  return LOMOND_NEXT_DEFINITION(pthread_timedjoin_np)(thread, result, lomond::RealDeadline(deadline).get());
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* deadline, timespec* remainder) {
  return LOMOND_NEXT_DEFINITION(clock_nanosleep)(clock, flags, lomond::RealDeadline(deadline).get(), remainder);
}

int mq_timedsend(mqd_t queue, const char* message, std::size_t size, unsigned priority, const timespec* deadline) {
  return LOMOND_NEXT_DEFINITION(mq_timedsend)(queue, message, size, priority, lomond::RealDeadline(deadline).get());
}

ssize_t mq_timedreceive(mqd_t queue, char* message, std::size_t size, unsigned* priority, const timespec* deadline) {
  return LOMOND_NEXT_DEFINITION(mq_timedreceive)(queue, message, size, priority, lomond::RealDeadline(deadline).get());
}

}  // extern "C"
#endif
