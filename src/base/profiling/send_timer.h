// Estimates the CPU time that a process spends in sending on sockets.
#pragma once

#include "base/clock.h"
#include "base/counters.h"

namespace lomond {

inline constexpr const char* kSendTimeCounter = "send_cpu_ns";

// Returns send(), and keeps its errno. Reading a thread's CPU time is a system call, so only some sends are timed.
auto time_send(const auto& send) {
  constexpr int kSampleInterval = 31;
  thread_local int send_count = 0;
  if (++send_count < kSampleInterval) return send();
  send_count = 0;
  static Counter& send_time = get_counter(kSendTimeCounter);
  const Timestamp start_time = get_thread_cpu_time();
  const auto result = send();
  send_time += kSampleInterval * (get_thread_cpu_time() - start_time);
  return result;
}

}  // namespace lomond
