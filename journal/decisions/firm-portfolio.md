# The firm's portfolio

**Problem.** Each strategy trades alone against the tape. On the reference night at scale 0.01, 42% of the filled shares did not exist for all who got them, 52,031 orders would have met another strategy's, and the firm held
162,765 shares of one symbol. Nothing showed this. The analysis may add 3% to a night.

## What it reads

| Option | Result |
|---|---|
| The fills alone | Cannot work: two fills of 100 from a trade of 1,000 look like two from a trade of 100 |
| The trades of the tape, without books | A sweep's executions share a timestamp, so those ahead of our orders would count as supply. Takers need the sizes of tape orders |
| A second matching of all orders in one overlay | The strategies' later orders assume fills that they no longer get. It also costs a whole `sim` path |
| **The reports, and the indexed books of the instruments that two sessions can trade** | Chosen. It only takes shares away, so it is labelled an estimate |

The streams are merged through bounded buffers. Instruments run in parallel, one slice at a time while the next is built; only the sums over instruments are serial. The result does not depend on slices or threads,
which the tests check with one message per slice.

A self-cross counts only if the tape's orders ahead of the resting one would not have filled the incoming order. Prices alone would count every taker at a level where the firm also rests.

## When it runs

Single runs of the reference night at scale 0.01 (8 M messages, 300 strategies), on a machine whose load was 50 to 80 on 32 cores.

| | Time | CPU seconds |
|---|---|---|
| The night on 8 cores | 47 to 61 s | 161 to 181 in its nodes |
| `lomond portfolio` on its journal, 8 cores | 1.07 and 1.11 s | 3.6 and 3.8 |
| The same with the full night's slices of 524,288 messages: 1 core; 8 cores | 1.71 s; 0.65 s | 1.7; 2.3 |

That is about 2% of this night, and it runs beside the last verdicts. It extrapolates to 170 CPU seconds for a full night, or 15 to 30 s if 6 to 10 cores are kept busy. The profile is flat; building the books is the largest part.

**Rejected: following the run.** The commit "Compute the portfolio of a long run while it runs" polled the journal's files every 3 s, and left 0.08 s after the last verdict. But reading a running journal
through its files scans every replica's log, which holds all paths' commits. The launcher's other threads then took 21 CPU seconds in 36 s, six times the analysis itself. On a cluster that scan would run on the
journal machines, whose CPU time sets the pace. The next commit removed it.

**Wrong guess:** that the analysis could wait for the end. On a full night on 32 cores, the command ended 33 s after the last verdict, which is 7%. On 64 small machines at scale 0.04 it ended 6.5 to 10 s after it.

**Chosen: following through the replicas' own protocol,** as replays do. When the nodes have stopped, each stream continues at the same record in the stored run. A quiet session has no report that
advances it, so its venue checkpoints do, less the longest delay of 60 s. The analysis starts again after the run if it fails, and at once if a group was rebuilt, because a recomputed stream may have other records.
Runs in batches and on the wall clock are analyzed afterwards. With 60 strategies at scale 0.02, the command ended 0.2 s after the last verdict, where the analysis alone takes 0.76 s; one run on a loaded machine.
The [full night on 131 small machines](../measurements/night-profiles.md) ended 1.3 s after its last verdict, which is 0.1%.

## The follower's memory

The launcher of a full night on 500 machines had 3.8 GB after 510 s. The follower waits for the slowest session, so every other stream has a full prefetch, and each of its seven stores stayed connected to every group that a stream had used.
A heap profile at scale 0.05, on 22 machines with 22 groups, peaked at 482 MB with 794 MB resident:

| Allocation | MB | Its bound on a full night with 166 groups |
|---|---|---|
| Prefetched records | 218 | 1.5 MB for each of 300 sessions, and 16 MB for each of the feed's groups |
| Images of three slices | 135 | They follow the slice size |
| Input buffers | 39 | 1 MB for each of up to 3,500 connections, because a buffer doubles until a reply of 512 KiB fits, and never shrinks |

The third row is inferred for the full night, not measured there. Commit 7579f9fa reads 32 KiB at a time and closes the groups without a reader. The counter `peak_memory_kib.launcher` shows the result:
417 and 447 MiB at scale 0.05 on 6 and 12 machines, with the verdicts. **Failed:** reproducing it with 100 machines as processes on 12 loaded cores, which lost each other's heartbeats.

A full night on 250 workers then peaked at 1,551 MiB. Two with predictors on 178 machines peaked at **2,917 and 5,206 MiB**, so the follower was not the only cause. There about 250 verdict tasks run at once,
and each holds several copies of its request, which had all annotations: one line for each host and slice with a gap. Commit fdbe89d1 sends only the 8 of each time that a report can show, which is at most 616 of 1,861 lines
in a run on 7 machines.

That was not enough. 300 strategies ran on 8 namespace machines at scale 0.003, with the 135,000 annotations of a full night appended to the run and the 64 allocator arenas of an 8-core launcher.
A heap profile peaked at 1.0 GB, with 2.0 GB resident. Its two largest sites, with 416 MB, were each task's copy of all annotations, made before the filter. The portfolio's images had 12 MB.

The launcher now filters and compresses them once, and starts only as many tasks as hold 32 MiB of that. Its peak fell **from 1,743 to 233 MiB** in that run, and the last verdict came after 19.1 s instead of 21.6; one run each on a loaded machine.
In a [full night with predictors](../measurements/predicted-night-profiles.md#164-small-machines), it peaked at **867 MiB**.

**Wrong guess:** that the portfolio falls behind a faster night and buffers it. Its reads are bounded, and one such night had 274 MB while it ran, and 1.4 GB once its verdicts had begun.

The launcher still reads the whole file, at about 140 bytes for each host and slice with a gap, and an arena keeps the last request of its threads. With 8 MB of incompressible annotations and 60 tasks, that gave 820 MB, against 4.5 GB before.

## Not built

- Tape orders at a cross's price are not deducted from its shares, and on-open and on-close orders are not checked for self-crosses.
- A taker passes over the exhausted orders of a level one by one, so two strategies that sweep a very deep level in many small orders cost quadratic time.
- `--previous` does not mark the firm's breaches, and its limits have no values per symbol.
