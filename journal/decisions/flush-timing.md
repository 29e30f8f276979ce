Superseded by [rounds.md](rounds.md).

# Timing the replicas' flushes by the slowest session

## Problem

With the core layout, a third of the machine is idle during a night, and its time is the busiest quoter's steps times about 1 ms. A replica
starts a log write as soon as the last one ends. The quoter's next record arrives about 0.2 ms later, so each step takes two writes.

## Options

1. Flush whenever there is a change.
2. The slowest live session's record carries a request to flush. The replica then holds its next flush for up to 600 us, until the next
   such request (30a93ee).
3. As 2, but the replica waits for the slowest sessions of both `sim` and `live` (b87d43a).

All runs are 4% of the night with slices of 524,288 messages, on 32 cores. One pair ran on a quiet host. Times are means in us:

| Option | Log write | Between writes | Live commit | Sim commit | Run, s |
|---|---|---|---|---|---|
| 1 | 308 | 498 | 853 | 1,025 | 14.3 |
| 2 | 369 | 770 | 740 | 1,045 | 14.0 |
| 2, holding for 1 ms | 446 | 955 | 844 | 1,171 | 15.9 |
| 2, with segment writes of 256 KiB | 388 | 806 | 823 | 1,102 | 14.8 |

Option 3 never got a quiet host. Each cell is a run's seconds, with its stolen core-seconds in parentheses:

| Machine and mix | Option 1 | Option 3 |
|---|---|---|
| First VM | 30.2 (86), 39.5 (248), 57.8 (457) | 28.8 (82), 51.9 (370) |
| Second VM | 21.8 (23), 22.9 (31), 27.8 (57), 26.3 (58) | 19.7 (16), 20.5 (20), 25.0 (48) |
| Second VM, a quoter with 2.4 times the steps | 39.6 (58) | 44.5 (91), 83.6 (347) |

At equal steal time, option 3 is at most 4% faster. That does not pay for a message and a timing policy in the replica, so be1e73e removes
both options.

## Wrong guess

**One write per step would make a step take 0.7 ms.** The median did fall that far. But a write that carries more is longer, and the mean
follows the tail: p99 is 2 ms for a write and 3 ms for a commit. One log write in a hundred has 600 KiB or more. The `replay` and
reconciliation streams pass through the log although nobody waits for them; writing them only to segments was not tried.
