# Three limits halted correct strategies

**Found by** the testers of client histories, the feed and verdicts, all models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an outage on the wall clock, a 1 ms timer was a flood | All overdue inputs have one delivery time | On the wall clock, the rate limits use each input's timestamp or due time | `test_overdue_timers_on_the_wall_clock_are_no_flood` |
| A late start on a deep book exceeded `strategy_memory_mib` | The feed cursor's copy of the snapshot was not measured as Lomond's | It is measured like the books | `test_snapshot_of_a_late_start_does_not_count_as_memory` |
| A chain of 1 ms timers halted with `timer_delay = "1ms"` | Every deadline that equalled the current time counted as no advance | It counts only if it advanced by less than 100 us | `TimerChainLimit.JudgesAChainWhoseStepEqualsTheTimerDelayByThatStep` |

**Cost.** With a `timer_delay` of 100 us or more, a strategy that keeps setting a timer for the current time now runs to the end of the day, like a periodic timer.
