// Halts a strategy whose on_timer keeps setting a timer without advancing its deadline. Each of these timers needs a
// commit of its own, so reaching the flood limit would take minutes.
#pragma once

#include <map>

#include "runtime/stream/session_entries.h"

namespace lomond {

class TimerChainLimit {
 public:
  // The longest chain of timers whose deadlines do not advance.
  static constexpr std::uint32_t kMaxZeroStepCount = 2'000;
  // The longest chain whose deadlines each advance by less than kMinStep, or by a timer_delay below kMinDelayStep.
  static constexpr std::uint32_t kMaxShortStepCount = 50'000;
  static constexpr Duration kMinStep = 2'500;
  static constexpr Duration kMinDelayStep = 100 * kMicrosecond;

  // `outputs` are those of the on_timer call for timer_id, at `time` on the strategy's clock. Throws HaltError.
  // Overdue inputs share delivery times, and so do the deadlines that they queue. Each therefore allows one more step.
  void check_timer_outputs(TimerId timer_id, Timestamp time, const std::vector<Output>& outputs,
                           std::uint64_t overdue_input_count = 0);
  // Returns whether a later check depends on earlier ones. A checkpoint does not hold that state.
  bool has_open_chain(Timestamp time);

 private:
  struct Link {
    Timestamp set_time = 0;
    Timestamp deadline = 0;
    std::uint32_t zero_step_count = 0;
    std::uint32_t short_step_count = 0;
  };

  void remove_expired_links(Timestamp time);

  std::map<TimerId, Link> links_;  // The pending timers that on_timer has set less than kMinStep ahead.
};

}  // namespace lomond
