// Measures the CPU time in which a session merges, times, digests and delivers one feed event.
#include <ctime>

#include "adapters/drivers/simulation.h"
#include "bench/retained_slices.h"
#include "strategy_package/strategy_loader.h"
#include "tests/support/memory_store.h"

namespace lomond {
namespace {

// The strategy observes the symbol_count busiest instruments.
void measure_delivery(SliceSource& slices, int symbol_count) {
  SessionConfig config{.strategy = {.name = "observer", .build = "observer"}, .environment = {.feed_loss = 0.001}};
  for (int rank = 1; rank <= symbol_count; ++rank) {
    config.strategy.symbols.symbols.emplace_back(fmt::format("S{:04}", rank));
  }
  const SessionSetup setup{{config}, "sim/observer", [&] { return load_strategy(config.strategy, {}); }, false};
  fmt::print("{} instruments, ns per event:", symbol_count);
  for (int run = 0; run < 3; ++run) {
    MemoryStore store;
    CallMonitor monitor;
    const std::clock_t start_time = std::clock();
    const SessionEnd end = run_simulation(setup, store, slices, monitor);
    fmt::print(" {:.1f}", 1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / end.mark.position.feed_count);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lomond

int main() {
  using namespace lomond;
  RetainedSlices slices;
  for (const int symbol_count : {4, 20, 160, 2'000}) measure_delivery(slices, symbol_count);
}
