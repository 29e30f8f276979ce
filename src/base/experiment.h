#pragma once
#include <cstdlib>
#include <string>
#include <array>
#include <functional>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include "base/clock.h"
#include "base/counters.h"
#include <fcntl.h>
#include <unistd.h>
#include <sys/mman.h>
namespace lomond {
inline double get_experiment(const std::string& name, double fallback) {
  const char* value = std::getenv(("LOMOND_X_" + name).c_str());
  return value ? std::atof(value) : fallback;
}
enum XType : unsigned char { kXNone, kXMap, kXGrant, kXTake, kXWake, kXPost, kXReq, kXLast, kXSent, kXRead, kXWrite, kXWritten, kXAck, kXEnd, kXSeg, kXSegEnd, kXAckRead, kXMap2, kXSend, kXWait, kXWaited, kXGwRecv, kXGwReply, kXFeed, kXReply, kXBusy };
struct XEvent { long time; unsigned char type, flag; unsigned short id; int value; };
inline XEvent* get_trace() {
  static XEvent* data = []() -> XEvent* {
    if (!std::getenv("LOMOND_X_TRACE")) return nullptr;
    const int file = open(std::getenv("LOMOND_X_TRACE"), O_RDWR);
    void* data = mmap(nullptr, 1 << 30, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return data == MAP_FAILED ? nullptr : static_cast<XEvent*>(data);
  }();
  return data;
}
inline void trace(XType type, unsigned id = 0, int value = 0, int flag = 0, long time = 0) {
  XEvent* data = get_trace();
  if (!data) return;
  static const long duty = get_experiment("DUTY", 0);
  if (duty && type != kXMap && get_monotonic_time() / 400'000'000 % duty) return;
  thread_local long next = 0;
  if (next % 4096 == 0) { next = 4096 + __atomic_fetch_add(&data->time, 4096, __ATOMIC_RELAXED); if (next < (1 << 26)) madvise(data + next, 65536, 23); }
  if (next < (1 << 26)) data[next++] = {time ? time : get_monotonic_time(), type, (unsigned char)flag, (unsigned short)id, value};
}
inline void open_gate(long now) { if (XEvent* d = get_trace(); d && now - d[8].time > 150000) __atomic_store_n(&d[8].time, now, __ATOMIC_RELAXED); }
inline void wait_gate() { XEvent* d = get_trace(); const long start = get_monotonic_time(); while (d && __atomic_load_n(&d[8].time, __ATOMIC_RELAXED) < start - 20000 && get_monotonic_time() < start + 1000000 && start - d[8].time < 5000000) __builtin_ia32_pause(); }
struct XSlow { const char* name; long start = get_monotonic_time(); ~XSlow(); };
inline thread_local bool x_async = false;  // The next log write is only submitted.
inline bool x_submitted = false; inline unsigned long x_context = 0; inline int x_eventfd = -1, x_size = 0;
inline std::function<void()> x_done, x_early; inline bool x_want_snapshot = false;
inline int x_task = 0; inline bool x_critical = false; inline thread_local int x_slow = 0;
inline int x_replica = 0;
inline thread_local bool is_relay_thread = false;
inline XSlow::~XSlow() { if (const long d = get_monotonic_time() - start; d > 50000 && x_replica == 0) get_counter(std::string("x_") + name) += d / 1000; }
struct XBusy { int kind; long start = get_trace() ? get_monotonic_time() : 0; ~XBusy() { if (start && is_relay_thread) if (const long d = get_monotonic_time() - start; d > 1000) trace(kXBusy, x_replica, d, kind); } };
// LOMOND_X_P1_NAME is the value during phase 1. The phases alternate every 170 ms.
inline long get_phase_length() { static const long length = get_experiment("PL", 400) * 1e6; return length; }
inline int get_phase() { static const int count = get_experiment("PHASES", 1); return count == 1 ? 0 : get_monotonic_time() / get_phase_length() % count; }
inline std::array<double, 6> get_phase_values(const std::string& name, double fallback) {
  std::array<double, 6> values{};
  for (int phase = 0; phase < 6; ++phase) values[phase] = get_experiment("P" + std::to_string(phase) + "_" + name, get_experiment(name, fallback));
  return values;
}
inline std::array<Counter*, 6> get_phase_counters(const std::string& name) {
  std::array<Counter*, 6> counters{};
  for (int phase = 0; phase < get_experiment("PHASES", 1); ++phase) counters[phase] = &get_counter(name + "." + std::to_string(phase));
  return counters;
}
#define XVAL(name, fallback) ([] { static const auto values = ::lomond::get_phase_values(name, fallback); return values[::lomond::get_phase()]; }())
#define XADD(name, value) (*[] { static const auto counters = ::lomond::get_phase_counters(name); return counters[::lomond::get_phase()]; }() += (value))
}
