# A strategy's processes and descriptors

## Problem

[Batches](batches.md) made 10,000 strategies fit, but each still had six processes. A night of 300 at c61c2e72 had these, counted in `/proc`:

| For each strategy | At c61c2e72 | Now | Why the rest remains |
|---|---|---|---|
| Processes that run its code: `sim`, `live` and a replay of each | 4 | 4 | Invariant 5 |
| Audits | 2 | **1** | See below |
| Descriptors in hosts, for each process | 6 | **4** | The page for a restart, the wake-up, the log's pipe and the process |
| Descriptors in hosts, without the relays' | 36 | **20** | |
| Anonymous memory and page tables of an audit's process | 0.56 MiB | Not counted again | |

With 400,000 messages, the audits took 5.3% of all CPU time, besides a third of the forks (5.8%) and of the hosts' checks (6.3%). In a twentieth of a night they took 3.2%.

## Audits

| Option | Outcome |
|---|---|
| In a replay's process | Rejected. A strategy could overwrite the venue that judges it |
| Threads of the host, or of one process for all strategies | Not built. Threads count against the same limits. A thread cannot be killed for a move, and one audit's crash would end those of all strategies |
| Coroutines in one process for each host | Not built. It would leave four processes, but followers and the ring wait on futexes, and a host's unit of restart, move and seal is a process |
| **One process for both audits of a strategy** (0107343c) | Chosen |

The audit that is furthest behind runs for one slice, so both need the same two slices, even if they resume from different checkpoints. The host knows one session, `audit-live`, whose stream is sealed last.
The streams and their format are unchanged. After a rebuild of a journal group, that session counts as a reader of `sim` too.

## Descriptors

In 3b3d5af9, the host opens a log's pipe once for reading and writing, and a new write end for each process. It opens `statm` for each read, and reads it after 4 ms of a worker's CPU time instead of 1.

**Not built:** one wake-up descriptor for all workers, which one strategy could make blocking for all; and all pages in one file, whose descriptor a predictor also inherits.

## Measurements

`bench/night.py --scale 0.01 --seed 4611 --no-kills`, alternately on a VM with 8 AMD EPYC cores, without predictors. The two commits were measured together.

| Commit | Last verdict, s | CPU seconds: all nodes | The `replay` host | Its workers | `sim` workers, which did not change |
|---|---|---|---|---|---|
| 22b5ef0d | 22.6, 21.0, 20.7 | 122, 115, 113 | 3.1, 2.7, 2.8 | 19.0, 18.0, 18.2 | 19.4, 17.7, 18.4 |
| d2abbd99 | 20.2, 20.3, 20.3 | 110, 112, 111 | 2.3, 2.3, 2.3 | 16.8, 17.9, 17.2 | 17.7, 18.4, 18.4 |

So the host takes about 15% less and its workers 4%, which is 1% of such a night. The first pair's larger difference is the machine's. With a hard limit of 4,096 descriptors, 300 strategies need 3 hosts per path instead of 5.

**A whole night shows no gain beyond the noise.** On that VM, 3,000 strategies took 36.3 s at c61c2e72 and 36.4 s at c0a847bc, in one run each. At scale 0.05, 300 took 330, 292 and 308 CPU seconds, alternating with 322, 324 and 314.

`--scale 0.0005 --seed 4601 --no-kills --strategies N` at 60fa997e on those 8 cores had no wrong verdict. CPU seconds are the whole machine's.

| Strategies | Command, s | CPU seconds | Last seal to last verdict, s |
|---|---|---|---|
| 300 | 4.1, 4.4, 4.1 | 27, 29, 28 | 0.3, 0.4, 0.4 |
| 3,000 | 37.3, 38.4, 37.8 | 247, 253, 250 | 0.5, 0.5, 0.5 |
| 10,000 | 149 | 919 | 0.5 |
