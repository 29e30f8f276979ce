#include "io/scheduler/bulk_pacer.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/clock.h"
#include "base/counters.h"

namespace lomond {
namespace {

// A hypervisor charges the machine's disk and network to its quota too, which adds up to a quarter.
constexpr double kTargetUtilization = 0.65;
constexpr double kMinPacedShare = 0.1;
// Paced work may be this far beyond its share, so that short tasks do not each cost a wake-up.
constexpr Duration kMinSleepDuration = 4 * kMillisecond;
// It bounds the stall of a session that is ahead, and of one that no longer is.
constexpr Duration kMaxSliceDelay = 400 * kMillisecond;

PacingTable unattached_table;
PacingTable* attached_pacing_table = &unattached_table;
thread_local BulkPacer* active_pacer = nullptr;

}  // namespace

Timestamp PacingTable::charge_work(Duration cpu_time, Timestamp now) {
  const double core_count = paced_core_count;
  if (core_count == 0) return now;
  paced_cpu_time += cpu_time;
  const auto duration = static_cast<Duration>(static_cast<double>(cpu_time) / core_count);
  for (Timestamp previous = resume_time;;) {
    const Timestamp next = std::min(std::max(previous, now - cpu_time) + duration, now + kMaxSliceDelay);
    if (resume_time.compare_exchange_weak(previous, next)) return next;
  }
}

double compute_paced_core_count(double core_count, double busy_core_count, double paced_core_count) {
  return std::max(kTargetUtilization * core_count - std::max(busy_core_count - paced_core_count, 0.0),
                  kMinPacedShare * core_count);
}

void attach_pacing_table(PacingTable& table) { attached_pacing_table = &table; }

PacingTable& get_pacing_table() { return *attached_pacing_table; }

BulkPacer::BulkPacer(std::uint64_t slice_index, bool is_prefetch, PacingTable& table)
    : table_(table), start_time_(get_monotonic_time()) {
  if (table.paced_core_count > 0 && (is_prefetch || table.is_ahead(static_cast<double>(slice_index)))) {
    active_pacer = this;
    ++get_counter("slices_paced");
  }
}

BulkPacer::~BulkPacer() { active_pacer = nullptr; }

BulkPacer* BulkPacer::find_active() { return active_pacer; }

void BulkPacer::finish_task(Duration cpu_time) {
  const Timestamp now = get_monotonic_time();
  const Duration delay = std::min(table_.charge_work(cpu_time, now), start_time_ + kMaxSliceDelay) - now;
  if (delay >= kMinSleepDuration) std::this_thread::sleep_for(std::chrono::nanoseconds(delay));
}

}  // namespace lomond
