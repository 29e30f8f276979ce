// Experiment: appends the times of a tick's hops to a shared file, for bench/tick_hops.py.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace lomond {

struct HopRecord {
  std::int32_t kind;
  std::int32_t source;
  std::int64_t real_time;
  std::int64_t first_value;
  std::int64_t second_value;
};

inline HopRecord* const hop_records = [] {
  const int descriptor = open("/dev/shm/lomond-tick-hops", O_RDWR);
  if (descriptor < 0) return static_cast<HopRecord*>(nullptr);
  void* memory = mmap(nullptr, 512 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  return static_cast<HopRecord*>(memory);
}();

inline std::int64_t get_experiment_value(const char* name, std::int64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoll(text) : default_value;
}

inline void trace_hop(int kind, std::int64_t first_value = 0, std::int64_t second_value = 0) {
  constexpr std::int64_t kBlockSize = 1024;
  thread_local std::int64_t index = 0;
  thread_local const int source = gettid();
  if (hop_records == nullptr) return;
  if (index % kBlockSize == 0) index = std::atomic_ref(hop_records->real_time).fetch_add(kBlockSize) + kBlockSize;
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  if (index < (16 << 20))
    hop_records[index++] = {kind, source, time.tv_sec * 1'000'000'000 + time.tv_nsec, first_value, second_value};
}

}  // namespace lomond
