#include "base/profiling/activity_timer.h"

#include "base/clock.h"
#include "base/counters.h"

namespace lomond {
namespace {

struct ActivityTimer {
  std::array<Counter*, kActivityCounters.size()> counters{};
  Counter* current = nullptr;

  Counter* get_counter(Activity activity) const { return counters[static_cast<std::size_t>(activity)]; }

  // `next` may be null. Only this thread writes the counters.
  void switch_counter(Counter* next) {
    constexpr auto kRelaxed = std::memory_order_relaxed;
    const Timestamp now = get_monotonic_time();
    if (current != nullptr) current->store(current->load(kRelaxed) + now, kRelaxed);
    if (next != nullptr) next->store(get_activity_total(next->load(kRelaxed), now) - now, kRelaxed);
    current = next;
  }
};

thread_local constinit ActivityTimer activity_timer;

}  // namespace

void start_activity_timer() {
  for (std::size_t index = 0; index < kActivityCounters.size(); ++index) {
    Counter& counter = get_counter(std::string(kActivityCounters[index]));
    counter = get_activity_total(counter, get_monotonic_time());
    activity_timer.counters[index] = &counter;
  }
  activity_timer.current = nullptr;
  activity_timer.switch_counter(activity_timer.get_counter(Activity::kCompute));
}

void stop_activity_timer() { activity_timer.switch_counter(nullptr); }

ScopedActivity::ScopedActivity(Activity activity)
    : is_outermost_(activity_timer.current != nullptr &&
                    activity_timer.current == activity_timer.get_counter(Activity::kCompute)) {
  if (is_outermost_) activity_timer.switch_counter(activity_timer.get_counter(activity));
}

ScopedActivity::~ScopedActivity() {
  if (is_outermost_) activity_timer.switch_counter(activity_timer.get_counter(Activity::kCompute));
}

}  // namespace lomond
