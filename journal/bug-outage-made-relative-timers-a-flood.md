# An outage made relative timers a flood

**Found by** the tester of the core, a model.

**Symptom.** On the wall clock, a strategy that set 2,000 one-shot timers a second was halted for a flood of timer events after an outage of 250 s (J9, S8).

**Cause.** All overdue inputs have one delivery time, so the timers that they set relative to it share one due time.

**Fix.** On the wall clock, only periodic timers count as timer events. A one-shot timer has counted as an output when it was set, at the original time of that input.
Passing each input's lateness on to its timers was rejected, because checkpoints would have to store it.

**Remaining.** If those timers' callbacks together make over 1,000,000 outputs, the session still halts, because they all occur within one second.

**Test.** `TimerFloodTest.ExcludesOnlyOneShotTimersOnTheWallClock`.
