# Which thread runs on which core

Superseded by [scheduler.md](scheduler.md).

## Problem

With the shared-memory relay ([commit-relay.md](commit-relay.md)), the busiest quoter's live step still took 1.9 ms on a half-idle
machine, against 0.89 ms when it runs alone. Timestamps in its mailbox divided the step as follows, at 3% of the night. Cells are the
mean and the median in us.

| | To the relay | Commit | Reply and wake-up | Strategy and venue exchange |
|---|---|---|---|---|
| Alone, with the feed | 42, 41 | 566, 489 | 28, 16 | 252, 222 |
| Among 300 | 188, 85 | 1,101, 832 | 98, 49 | 536, 364 |
| Among 300, journal in memory | 154, 84 | 514, 301 | 103, 48 | 575, 367 |

Commits and exchanges had a p99 of 3 to 5 ms, even without a disk. Waking other threads took the gateways more than a third of their CPU time.

The machine is a VM with 32 cores whose host is shared. The hypervisor stole from 0 to 700 core-seconds per run, which made one
configuration take from 14 to 44 s. Three whole series were useless for that reason. The tables have single runs with at most 5 stolen
seconds, unless stated.

## Options, at 2% of the night

| Design | Seconds | Exchange: mean, p99 in us | Gateways and engines, CPU seconds |
|---|---|---|---|
| 1. Four gateways, no pinning (11 s stolen) | 15.1 | 584, 3,692 | 49 |
| 2. Row 1 with all other work in `SCHED_IDLE` | 13.9 | 515, 3,353 | 52 |
| 3. Row 1 with all other work on 22 cores | 14.2 | 554, 3,783 | 47 |
| 4. Row 3, each gateway on one core with a match thread of every engine | 14.9 | 892, 9,452 | 36 |
| 5. Row 3 with a fifth gateway for the slowest sessions | 13.6 | 413, 2,296 | 47 |
| 6. Eight pinned gateways, of which the one for the slowest sessions has its core to itself | 12.0 | 370, 1,594 | 35 |
| 7. Row 6 with `SCHED_IDLE` | 11.2 | 369, 1,349 | 35 |
| 8. Six gateways on cores of their own, and other work on 21 cores | 11.3 | 341, 1,278 | 33 |

A gateway and an engine's thread on one core exchange TCP segments without an interrupt to a halted processor. Row 4 saved CPU time and
lost latency: twelve baskets rebalance at the same tape time, and the quoter queued behind their 2,000 match requests. Hence the reserved
gateway. Gateways store nothing, so the host moves a session there by its measured lag, once per slice.

`SCHED_IDLE` was rejected although it is as fast. An unprivileged thread cannot leave it, and any session can become the slowest.

Pinning the three replicas and two relays to cores of their own lowered the median commit from about 1,000 to 740 us. That was measured
with 9 to 40 stolen seconds, so it may partly be noise.

## Sleeping or spinning, at 3% of the night

These runs had 2 to 7 stolen seconds.

| Polls for up to 2 ms before it sleeps | Seconds | Commit + exchange, us |
|---|---|---|
| Nobody | 15.8, 15.5 | 1,179 + 313; 1,143 + 315 |
| Replicas, relays and the reserved gateway | 15.1 | 1,146 + 292 |
| Replicas, relays and the slowest worker | 14.7 | 1,120 + 276 |
| **All of them** | 14.7, 13.7 | 1,199 + 160; 1,111 + 160 |

It costs about 30 CPU seconds on top of 275. An idle thread still sleeps after 2 ms, and nothing spins on a machine below 24 cores.

## No gain

Each was a switch of a few lines, and is not in the history.

| Attempt | Result |
|---|---|
| A replica waits up to 700 us for both relays, so that `sim` and `live` share a flush | 28% fewer flushes, and 16.7 s against 15.7 s |
| The third replica flushes only every 10 ms | A log write fell from 399 to 309 us, and the run rose from 11.2 to 12.3 s: the quorum then waits for the slower of two |
| The relay sends the slowest session's record 100 us before the others | More flushes, and a median commit of 900 against 800 us, with more stolen time |
| The replica's log thread for every write | 14.0 and 13.6 s against 14.7 and 13.7 s |
| Segments without flushes, as a bound | 13.7 s against 14.0 s |

Gateways could match from the engines' shared memory, which would remove two hops. It was not built: engines would then not match at
all on one machine, and the benchmark would skip the sockets that a real cluster has.

Placing partitions on engines by measured load was not built either. All 40 engines together use about two cores, and any instrument's
requests now spread over the gateways' cores.

## Limits

Two large runs on one machine choose the same cores. `taskset` separates them.
