#include "runtime/strategy/timer_chain_limit.h"

#include "base/text/units.h"
#include "runtime/stream/halt_error.h"

namespace lomond {

void TimerChainLimit::check_timer_outputs(TimerId timer_id, Timestamp time, const std::vector<Output>& outputs,
                                          std::uint64_t overdue_input_count) {
  const auto parent = links_.extract(timer_id);
  remove_expired_links(time);
  for (const Output& output : outputs) {
    const auto* timer = std::get_if<TimerOutput>(&output.command);
    if (timer != nullptr && timer->is_cancel) links_.erase(timer->timer_id);
    if (timer == nullptr || timer->is_cancel || timer->deadline >= time + kMinStep) continue;
    Link& link = links_[timer->timer_id] = {time, timer->deadline};
    if (parent.empty()) continue;
    const Duration step = timer->deadline - parent.mapped().deadline;
    link.zero_step_count = step <= 0 ? parent.mapped().zero_step_count + 1 : 0;
    const Duration min_step = timer->deadline == time ? kMinDelayStep : kMinStep;
    link.short_step_count = step < min_step ? parent.mapped().short_step_count + 1 : 0;
    if (link.zero_step_count > kMaxZeroStepCount + overdue_input_count) {
      throw HaltError(HaltCause::kStrategyFailure,
                      "flood: on_timer rearmed a timer more than {} times in a row without advancing its deadline",
                      kMaxZeroStepCount);
    }
    if (link.short_step_count > kMaxShortStepCount + overdue_input_count) {
      throw HaltError(
          HaltCause::kStrategyFailure,
          "flood: on_timer rearmed a timer more than {} times in a row for less than {} after the current time",
          kMaxShortStepCount, format_duration(kMinStep));
    }
  }
}

bool TimerChainLimit::has_open_chain(Timestamp time) {
  remove_expired_links(time);
  return !links_.empty();
}

// A timer that outlasts the longest delay was cancelled. Timer ids increase with time, so those are a prefix.
void TimerChainLimit::remove_expired_links(Timestamp time) {
  while (!links_.empty() && links_.begin()->second.set_time + kMinStep + kMaxDelay < time) links_.erase(links_.begin());
}

}  // namespace lomond
