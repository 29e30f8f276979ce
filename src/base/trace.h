#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <time.h>
#include <atomic>
#include <cstdint>
#include <string>
namespace lomond {
struct TraceEntry { std::int64_t time; std::uint32_t tid, kind, id, value; };
struct TraceFile {
  std::atomic<std::int64_t> knobs[64];
  std::atomic<std::int64_t> counters[64 * 8];
  std::atomic<std::int64_t> on; std::int64_t pad[7];
  std::atomic<std::int64_t> next; std::int64_t pad2[7];
  TraceEntry entries[8 << 20];
};
inline TraceFile& tf() {
  static TraceFile* file = [] {
    int fd = open("/dev/shm/lomond-trace", O_RDWR);
    void* p = mmap(nullptr, sizeof(TraceFile), PROT_READ | PROT_WRITE, fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE : MAP_SHARED, fd, 0);
    if (fd >= 0) close(fd);
    return static_cast<TraceFile*>(p);
  }();
  return *file;
}
inline std::int64_t knob(int i, std::int64_t d = 0) { auto v = tf().knobs[i].load(std::memory_order_relaxed); return v ? v : d; }
inline void tcount(int i, std::int64_t v = 1) { tf().counters[i * 8].fetch_add(v, std::memory_order_relaxed); }
inline bool ton() { return tf().on.load(std::memory_order_relaxed); }
inline std::uint32_t tname(const std::string& s) { if (!ton()) return 0; std::uint32_t h = 0; for (char c : s) h = h * 131 + c; return h; }
inline void trace(std::uint32_t kind, std::uint32_t id = 0, std::uint32_t value = 0) {
  if (!ton()) return;
  thread_local std::int64_t position = 0; thread_local std::uint32_t tid = gettid();
  if (position % 64 == 0) position = tf().next.fetch_add(64);
  if (position >= (8 << 20)) { position = 0; return; }
  timespec t; clock_gettime(CLOCK_MONOTONIC, &t);
  tf().entries[position++] = {t.tv_sec * 1000000000 + t.tv_nsec, tid, kind, id, value};
}
}
