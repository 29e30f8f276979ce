#include "base/clock.h"

#include <chrono>
#include <ctime>

namespace lomond {
namespace {
constinit thread_local const Timestamp* simulated_time = nullptr;
}  // namespace

Timestamp get_monotonic_time() {
  return simulated_time != nullptr ? *simulated_time : std::chrono::steady_clock::now().time_since_epoch().count();
}

void replace_monotonic_clock(const Timestamp* time) { simulated_time = time; }

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace lomond
