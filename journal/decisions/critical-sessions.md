# What a round's hold waits for

This continues [early-turns.md](early-turns.md).

## Problem

A trace of `bench/night.py --scale 0.05 --seed 4601 --no-kills --setting cluster.slice_messages=524288` on a quiet 32-core AMD EPYC VM showed 20% of the holds ending by their timeout.
Per 100 rounds, 31 critical records were over 200 us late because their request had **waited in the gateway's queue**, and 30 because they had waited for a core. Only 3 had waited for matching or for their own wake-up.

A gateway thread needs 19 us for a request, but the request waited for a median of 53 us, and 2.8 ms at p99. The sessions with few steps all run when the window advances, and saturate the threads meanwhile.

## Gateways serve by deadline

A thread reads all ready requests, and then matches them by deadline: the arrival plus four of the session's mean intervals, or 10 ms at most. *Phases* are as in early-turns.md.
The cells are the critical records per 100 rounds that were late because of the gateway.

| Threads; cores | In order of arrival | By deadline | Also yielding the core during a backlog |
|---|---|---|---|
| 6; 4 | 23 | 17 | 9 |
| 4; 4 | 12 | 4 | 2 |
| 3; 3 | 56 | 6 | 3 |

## Few cores

Do these changes slow a machine with 8 or 2 cores, whose gateway has one thread?
