# An outage halted a queue of timeouts

**Found by** the tester of the core, a model.

**Symptom.** On the wall clock, a strategy queued a deadline for each book update, and served the queue with one timer. After an outage, it was halted for rearming a timer
without advancing its deadline.

**Cause.** Over 2,000 overdue events had one delivery time, so their deadlines were equal.

**Fix.** Each overdue feed event or report raises both chain limits by one. Overdue timers do not, or an endless chain would raise its own limit.
Exempting only chains that an overdue input has started would miss a queue that was not empty before the outage.

**Cost.** One branch for each input, and a count in checkpoints of version 7. After an outage, an endless chain is halted that many steps later.

**Test.** `TimerFloodTest.AllowsOneTimerOfAChainForEachOverdueInput`.
