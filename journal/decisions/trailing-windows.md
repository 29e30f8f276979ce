Superseded by [feed-distribution.md](feed-distribution.md) for the unicast feed of a trailing window, and by [shared-books.md](shared-books.md) for the memory limits.

# Trailing windows

## Problem

A host kept one window of slices, which followed its slowest worker, and the engines followed the slowest live host. One slow Python strategy made
a night at scale 0.01 take 58.8 s, for all 301 verdicts. A hung one stopped everything until `callback_timeout`. And if the busiest strategy
changes during the day, the night lasts the sum of each window's slowest session.

## Options

| Option | Decision |
|---|---|
| A larger window | Rejected. Six more slices and their books took 460 MiB in the run below, and a day has 1,500 |
| Restart the laggard on standby hosts and engines | Rejected for one machine. A strategy without `on_save` would repeat its whole day, one that is not deterministic would halt, and a hung call's timeout would start again |
| The worker builds its own slices, as in recovery | Rejected. The building would be in series with the slowest strategy, and would count toward `strategy_memory_mib`, so timing could halt a session |
| Several windows at the coordinator | Rejected. Each engine would keep all its partitions once per window, and every restart would have to agree on the windows |
| **Several windows in a host, and a cache in each engine** | Chosen |

A trailing window starts as a copy of its parent's slices, whose memory is reference-counted. The laggard notices nothing, and has a window's worth of
work while the host restores its instruments' books. Engines know nothing of trailing windows: any request outside their own window goes to
`SliceReloader`. The host's request for a chunk comes a window before the orders, and so prefetches the book for matching.
Which window a session is in is never stored. A restarted host starts with one window and splits it again.

The coordinator needed three more fields. `passed_end` keeps a restarted host from taking undelivered live feed from the journal.
`has_waiting_host` lets a host with only slow strategies see that others wait. `is_final` frees the sequencer, which otherwise writes five slices a second once the main windows have ended.

## When to split

Position does not tell. The relay paces all faster sessions to the same lead, whether they are 10% or 100 times faster. So hosts sample, every 25 ms, whether a worker waits or is in
a call, and count its steps. CPU idle time was rejected as a condition, because polling cores are never idle.

## Measured

One 32-core VM, 300 strategies unless stated, and the same binary with splitting on and off. Times are in seconds, and each run had 7 to 27 s of steal time. No verdict was wrong.

| Workload | Splitting | The other strategies' verdicts | Last verdict | CPU, with polling | Splits |
|---|---|---|---|---|---|
| `--shape expensive --scale 0.004 --no-kills`, three runs on two seeds | Off | 19.1, 18.5, 19.3 | 19.7, 18.9, 19.7 | 308, 308, 307 | |
| | On | 13.5, 12.9, 16.3 | 23.5, 19.1, 20.9 | 261, 222, 260 | 3 |
| Scale 0.01, 20 strategies, and 3 that each set 25,000 one-shot timers in another third of the day | Off | 51.1 | 51.7 | 582 | |
| | On | 16.4 | 30.3 | 370 | 9 |
| The reference mix with kills, scale 0.03 | Off | | 33.0 | 715 | |
| | On | | 28.6 | 634 | 0 |
| That, with another seed and slices of 524,288 messages | Off | | 31.1 | 609 | |
| | On | | 36.6 | 684 | **2** |
| Those slices, no kills, and a strategy of all instruments that sleeps for 35 s | On | 29.8 | 49.2 | 687 | 3 |

In the last row the live host peaked at 1,003 MiB, against about 540 without a split, and the largest engine at 63 MiB.
On two shared cores, with 8 strategies and the expensive one at scale 0.0003, the others' verdicts came after 19.2 s instead of 23.8, and the last after 22.4 instead of 25.2.

**The expensive strategy's own verdict came 1 to 19% later.** Two runs that did the same work differed by 15%, so the size is uncertain. The likely cause is that it shares
its cores and its niceness with the other strategies' replays, which now run at full speed. Niceness cannot be lowered again without privileges; a reserved core was not tried.

**Wrong guess: the reference mix never looks like a few outliers.** Over the day, about 55 sessions have more than half the steps of the busiest, and the limit was 18.
But within one period of 2 s it did, and a group of `sim` quoters and then their replays moved and never caught up. A group of three or more must now lag for five periods
in a row. That rule has only a unit test; neither these runs nor a full night were repeated with it. `window_splits` shows whether it holds.

The convoy remains where more than one strategy in 16 is busy at once.

## Moving a session to another machine

The adopting host opens a trailing window at the session's checkpoint, and rebuilds its main window with the session's instruments, so that the session can join it.
Without that, each adopted session would stay on TCP and keep a second copy of its partitions in the engines for the rest of the night.

- Epochs alone make a move safe, but not quiet: two hosts would restart their fenced workers in turn, and four such failures halt a session. So the launcher
  names the target only after the source has killed its worker.
- Placements travel with the node addresses, which a machine has before it starts a node. A restarted or moved host thus never starts a session that it has lost.
- Restarting both hosts with new session lists was simpler, and was rejected because it restarts every strategy on them.
- A session moves once. One that fills a core would otherwise saturate each target and move on.

This ran only in network namespaces, with a substitute for `/proc/stat`. **Its gain and its thresholds are not measured.** Commit bd4b478 removed it; see [gray-failures.md](gray-failures.md).

## Faults found

- A host told the coordinator its workers' position, although its builder also needs the slices that they all skip. At a2904a6, a late starter is halted with
  "the engine no longer holds them" if the only running strategy halts early. The host now reports its builder's position, and restores from a checkpoint if that is nearer.
- That fix first deadlocked a run with three hosts, because nothing repeated the report after the builder had chosen its first slice.
- `bench/fault_soak.py` ran 40 schedules, 27 of them in virtual time, on a build that split a random strategy off at half of its checks, every 75 ms. 39 kept all promises. In the other,
  a host crashed repeatedly when that build split off no session at all, which closed the new window before its builder started. The builder now starts first.
