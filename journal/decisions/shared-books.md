Superseded by [memory-budget.md](memory-budget.md) for the memory limits.

# Sharing books between paths

## Problem

Each machine built the same books in three hosts, and with predictors twice more per strategy. Without orders, the `replay` hosts took a sixth of a cluster's CPU time.
`live` must keep its own books, so that its defects show.

## Options for `sim` and the replays

| Option | Decision |
|---|---|
| One host and one window for both | Not built. `sim` could lead its slowest replay by only a window. Replays have the lowest priority, so a late replay would delay a chain of dependent steps that cannot catch up. Specs also name the three hosts in fault events |
| Two hosts, and `sim` waits for the other with a timeout | Not built, for the same delay |
| **The `replay` host copies finished slices while the `sim` host still has them** | Chosen |

`sim` never waits. It keeps slices for the other host while they fit in its memory budget, and the sequencer's lead of 20 slices keeps the two that close. Otherwise the `replay` host
restores its own books. It gives them up again only at a checkpoint, so a restore applies no more slices than were copied since then.

## Predictors

A predictor could not use its host's ring, because it may wait for a slice that the window admits only after its worker advances, while that worker waits for it. The host
now merges the predictor's demand into the worker's. Its `end` counts only while the worker waits for a prediction, or a fast predictor would enlarge the window without bound. A restarted
worker's predictor starts at `on_start`, far behind the ring, and still builds its own books.

## Each change alone

One binary on eight shared cores, with the change switched off and on.

| Change | Workload | Without | With |
|---|---|---|---|
| Copied slices | 28 workers in namespaces, 1% of the news night without orders: CPU seconds of the `replay` hosts; of all nodes | 23; 149 | 6; 137 |
| The same | One strategy of 500 instruments, 8 M messages: the `replay` host's CPU seconds; the `sim` host's peak MiB (two builds) | 1.32; 64 | 0.19; 214 |
| Predictors in the ring | `bench/night.py --scale 0.003 --setting cluster.predictor=true`, two alternating runs: seconds | 16.1, 16.5 | 9.8, 10.7 |
| The same | CPU seconds of the `live` and `sim` workers; of the replicas | 62; 17 | 25; 9 |

## Memory

The limits for opening a trailing window were 2 GiB per host, whatever the machine. They are now one budget, a fifth of the machine's memory, of which the slices kept for the
`replay` host may take three quarters. On 4 GB, three hosts and the publisher's cache thus stay near 2.9 GB, plus the last window that each host has opened.

With full-size slices, the widest strategy's 20 slices exceed that budget. Its machine then shares books only while `sim` is no faster than `live`. This was not measured.

## The policy for trailing windows stays

Publishers make a trailing window's feed cheap, but its books and its engines' reloads cost what they did. One rule without samples of calls and steps was considered: move the *k* busiest
strategies if the rest would then run *k* + 1 times as fast. It would keep ten variants of one strategy that is five times too slow in the main window, which the present rule moves. It was not built.
