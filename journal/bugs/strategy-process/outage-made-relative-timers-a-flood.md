# An outage made relative timers a flood

**Found by** the tester of the core, a model.

**Symptom.** On the wall clock, a strategy that set 2,000 one-shot timers a second was halted for a flood of timer events after an outage of 250 s (J9, S8).

**Cause.** All overdue inputs have one delivery time, so the timers that they set relative to it share one due time.

**Fix.** On the wall clock, only periodic timers count as timer events. A one-shot timer has counted as an output when it was set, at the original time of that input.

**Second fix.** The session still halted if those timers' callbacks together made over 1,000,000 outputs. An input that is overdue by 100 ms or more now passes its lateness on
to the one-shot timers that it sets, and their outputs count that much earlier.

**Cost.** Session checkpoints store that lateness, and have version 7. Versions 5 and 6 are still accepted.

**Tests.** `TimerFloodTest.*`.
