# Each takeover adopted a log that no peer could copy

**Found by** `RandomRunTest.FinishesWithAStalledDiskOrCutLinks` with 1,000 seeds, of which 188 and 681 timed out. No record was lost.

**Cause.** One replica had the greatest log and answered the writer first, while a one-way cut kept its peers from copying that log. Each adoption timed out, and the next takeover chose the same replica.

**Fix.** After a timeout, the other two replicas get one adoption timeout to form the quorum (99f19a2).

| Code | `FinishesWithAStalledDiskOrCutLinks` from seed 0 |
|---|---|
| 5b9f063, the last release | Seed 369 times out with the same symptom; its cause was not traced |
| 4b7cc9c without the fix | Seed 223 times out, and 188 and 681 pass |
| 4b7cc9c | 5,000 of 5,000 seeds pass |

**Test.** `ScenarioTest.AdoptsAnotherLogIfNoPeerCanCopyTheGreatest` builds the situation, and fails without the fix. It replaces a test of the two seeds, which passed without the fix within an hour,
because any change to the simulation's random draws gives a seed another run.
