#include "journal/writer_epoch.h"

#include <algorithm>
#include <chrono>

#include "io/event_loop.h"

namespace lomond {
namespace {
WriterAssignment process_assignment;
void (*superseded_handler)() = [] {};
}  // namespace

void set_writer_assignment(WriterAssignment assignment) { process_assignment = assignment; }

void set_superseded_handler(void (*handler)()) { superseded_handler = handler; }

std::uint64_t journal::choose_epoch_number() {
  if (process_assignment.number == 0)
    return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  constexpr Duration kMaxAgeMs = Duration{1} << (kAttemptBitCount - 1);  // The rest is for retries.
  const Duration age_ms = (get_monotonic_time() - process_assignment.start_time) / kMillisecond;
  return get_first_epoch_number(process_assignment.number) + std::clamp<Duration>(age_ms, 0, kMaxAgeMs);
}

void journal::report_later_assignment() { superseded_handler(); }

}  // namespace lomond
