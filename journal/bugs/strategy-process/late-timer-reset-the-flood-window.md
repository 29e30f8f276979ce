# A late timer reset the flood window

**Found by** a model that read [the fix for outages](outage-made-relative-timers-a-flood.md), and confirmed by a test.

**Symptom.** On the wall clock, after an outage of over a second, a strategy with a timer that sets itself again was not halted for a flood of outputs (S8).

**Cause.** Such a timer passes its lateness on for ever. Its outputs and the others were then seconds apart, and each jump started a new window.

**Fix.** The outputs of late timers have their own window.

**Cost.** Session checkpoints have version 8. A strategy can make 1,000,000 outputs a second in each window, and timers of different lateness share one. The replay of a
stored session with such an unnoticed flood now halts at it.

**Test.** `TimerFloodTest.TimerFromAnOutageHidesNoFloodOfOtherCallbacks`.
