// Measures the rate at which all cores together read memory, for the night's roofline.
#include <atomic>
#include <chrono>
#include <vector>

#include "base/error.h"
#include "base/parallel.h"

int main() {
  constexpr std::size_t kSizePerCore = 256 << 20;
  constexpr std::size_t kCacheLineSize = 64;
  const std::size_t core_count = lomond::get_core_count();
  const std::vector<std::uint8_t> memory(core_count * kSizePerCore, 1);
  for (int run = 0; run < 3; ++run) {
    std::atomic<std::size_t> line_count = 0;
    const auto start_time = std::chrono::steady_clock::now();
    lomond::run_in_parallel(core_count, core_count, [&](std::size_t core) {
      std::size_t sum = 0;
      for (std::size_t offset = 0; offset < kSizePerCore; offset += kCacheLineSize) {
        sum += memory[core * kSizePerCore + offset];
      }
      line_count += sum;
    });
    const std::chrono::duration<double> seconds = std::chrono::steady_clock::now() - start_time;
    fmt::print("{:.0f} GB/s\n", static_cast<double>(line_count * kCacheLineSize) / seconds.count() / 1e9);
  }
}
