# Where a run's time goes

## Problem

Each earlier study of the night added a trace in a temporary commit ([commit-hops](../measurements/commit-hops.md), [small-machines](../measurements/small-machines.md)), and
the sessions' three wait counters appeared only after a run, without a machine. A user with a slow night could see neither.

## A session's time

| Option | Assessment |
|---|---|
| The supervisor samples a state byte of each worker | Not built. It reads no clock in the step, but 100 samples a second of 60,000 workers keep an idle machine awake, and on one core the sampler mostly runs when the worker has just blocked |
| Add each wait when it ends, as before | A session that has waited for a minute shows nothing, which is when a user asks |
| **Switch a counter at each wait, and leave the open interval in it** | Chosen. The current activity's counter holds its total minus the start time, which is negative, so a reader adds its own clock. One word needs no lock |

The outermost activity wins, so a recovering session's waits for the feed count as `fault`. Replays are not instrumented for their stream: their CPU time is `compute`, and the rest `feed`.

**Wrong guess:** that the slowest session is the one that seals last. The window holds all of them together, so nearly all seal within 1% of the run. The rank is the time without waits for the feed.

## Commit hops

| Option | Assessment |
|---|---|
| Buckets as named counters | Not built. About 200 names would travel in every status of a host, and appear in `summary.json` |
| One histogram per relay | Not built. Sessions that are ahead wait for rounds on purpose and make most of the samples, so it would not show the critical session |
| **One set per session, in its counter page** | Chosen. The relay leaves two times in the mailbox, and the worker adds four samples. The supervisor drains the page, so a restart loses nothing |

## Sending

The kernel books a send as system time, like any other call, and its soft interrupts to whichever task is running. Wall time around the call is useless on one core,
where the woken receiver preempts the sender. So one send in 31 is timed with the thread's CPU clock. The interval is prime, so that it does not lock to a loop over two or three replicas.

## The limit

The first version used the `quorum` time of the fastest tenth. On a machine with a load of 70 that was 2.5 ms, against 0.33 ms when idle, so the limit followed the load. It now uses the fastest 1%.
A run cannot measure an idle commit by itself, so on a machine that is never idle the limit is still too high.

## Cost

A loop with one `live` step's calls, which are two waits, one commit's samples and one send, took 257, 257 and 261 ns. That is 0.4% of a `live` worker's 66 us per step and at most 0.6% of a `sim` worker's 41.
Its memory was warm, whereas a real step touches up to seven more cache lines. Whole runs differ by several percent, so they cannot confirm a cost this small.
