// Measures the CPU time of a `sim` worker's dependent steps and events while many workers take turns on one core, so
// that each step starts with cold caches. A commit only yields the core. Run it under taskset, on one core.
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cmath>

#include "adapters/drivers/simulation.h"
#include "bench/retained_slices.h"
#include "io/huge_code_pages.h"
#include "io/process.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

constexpr int kWorkerCount = 60;

struct Totals {
  std::atomic<std::uint64_t> commit_count;
  std::atomic<std::uint64_t> byte_count;
  std::atomic<std::uint64_t> event_count;
};

class YieldingSink final : public RecordSink {
 public:
  explicit YieldingSink(Totals& totals) : totals_(totals) {}

  void append_record(ByteSpan record) override {
    ++record_count_;
    byte_count_ += record.size();
  }
  void wait_for_commit() override { sched_yield(); }
  void seal_stream() override {
    totals_.commit_count += record_count_;
    totals_.byte_count += byte_count_;
  }
  std::uint64_t get_record_count() const override { return record_count_; }
  bool is_sealed() const override { return false; }

 private:
  Totals& totals_;
  std::uint64_t record_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

class YieldingStore final : public JournalStore {
 public:
  explicit YieldingStore(Totals& totals) : totals_(totals) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t, ReadMode) override {
    throw Error("stream {} is not stored", stream);
  }
  std::unique_ptr<RecordSink> open_sink(const std::string&, StreamClass) override {
    return std::make_unique<YieldingSink>(totals_);
  }

 private:
  Totals& totals_;
};

// A quoter of the reference night.
SessionConfig draw_quoter(int index) {
  const auto make_delay = [](Duration minimum, Duration maximum) {
    return DelayDistribution{DelayDistribution::Kind::kLogUniform, {minimum * kMicrosecond, maximum * kMicrosecond}};
  };
  SessionConfig config{.strategy = {.name = fmt::format("quoter-{}", index),
                                    .build = "market_maker",
                                    .parameters = {{"improvement_ticks", std::int64_t{0}}}},
                       .environment = {.order_delay = make_delay(25, 1'000),
                                       .report_delay = make_delay(25, 29'000),
                                       .feed_loss = 0.001,
                                       .recovery_delay = make_delay(200, 2'000)}};
  Random random(index);
  for (int count = 0; count <= index % 8; ++count) {
    const auto rank = static_cast<int>(std::pow(1'990, random.draw_fraction()));
    config.strategy.symbols.symbols.emplace_back(fmt::format("S{:04}", rank));
  }
  return config;
}

[[noreturn]] void run_worker(int index, SliceSource& slices, Totals& totals) {
  const SessionConfig config = draw_quoter(index);
  YieldingStore store(totals);
  CallMonitor monitor;
  const SessionSetup setup{{config}, "sim/quoter", [&] { return load_strategy(config.strategy, {}); }};
  totals.event_count += run_simulation(setup, store, slices, monitor).mark.position.feed_count;
  _exit(0);
}

double read_child_seconds() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + 1e-6 * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

void measure_steps(SliceSource& slices) {
  const SharedMapping mapping(create_memory_file(sizeof(Totals)).get(), true);
  Totals& totals = *mapping.get_data<Totals>();
  const double start_seconds = read_child_seconds();
  for (int index = 0; index < kWorkerCount; ++index) {
    if (check_system_call(fork(), "fork") == 0) run_worker(index, slices, totals);
  }
  while (wait(nullptr) > 0) {
  }
  const auto step_count = static_cast<double>(totals.commit_count);
  fmt::print("{} steps, each with {:.0f} events, {:.0f} bytes and {:.2f} us\n", step_count,
             totals.event_count / step_count, totals.byte_count / step_count,
             1e6 * (read_child_seconds() - start_seconds) / step_count);
}

}  // namespace
}  // namespace lomond

int main() {
  lomond::map_code_with_huge_pages();
  lomond::RetainedSlices slices;
  for (int run = 0; run < 3; ++run) lomond::measure_steps(slices);
}
