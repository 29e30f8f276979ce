#include "base/clock.h"

#include <chrono>
#include <ctime>

namespace lomond {

Timestamp get_monotonic_time() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace lomond
