#include "io/scheduler/busy_poller.h"

#include <sched.h>

#include <utility>

#include "base/clock.h"
#include "io/io_intervals.h"

#include "base/experiment.h"
namespace lomond {

void BusyPoller::finish_pass(std::uint64_t event_count, Timestamp now) {
  const bool has_found_work = std::exchange(event_count_, event_count) != event_count;
  if (has_found_work) end_time_ = now + kBusyPollDuration;
  is_polling_ = slot_ != nullptr && (slot_->stage != Stage::kVenue || XVAL("GP", 1) > 0) && slot_->core != kNoCore && now < end_time_;
  if (has_found_work || !is_polling_) {
    idle_cpu_time_ = 0;
    return;
  }
  const Duration cpu_time = get_thread_cpu_time();
  if (idle_cpu_time_ != 0) slot_->polling_time += cpu_time - idle_cpu_time_;
  idle_cpu_time_ = cpu_time;
  sched_yield();
}

}  // namespace lomond
