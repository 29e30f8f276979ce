# Where a small night's CPU time goes

## Problem

Without pollers, a full night costs about 8,000 CPU seconds. The question was whether a few changes outside the journal could halve that.

## Profile

One run of f037093 on 2 shared cores: `perf record -F 2000 bench/night.py --scale 0.004 --no-kills --seed 7`. It has 246,844 samples, 51 M feed
events per path and 513,261 dependent commits, and took 79 s. The shares include start-up and tape generation. Periodic work follows the duration,
so its share is larger here than in a full night.

| Threads | Share | Of which in the kernel, in points |
|---|---|---|
| Replicas and relay | 24% | 12 |
| `live` workers | 17% | 8 |
| Replays and audits | 12% | 5 |
| `sim` workers | 11% | 4 |
| Engines | 8% | 4 |
| Hosts | 8% | 4 |
| Gateways | 8% | 5 |
| Launcher and verdicts | 6% | 2 |
| Sequencer | 1.2% | 0.3 |

| Work, by symbol | Share |
|---|---|
| Context switches and wake-ups: `finish_task_switch`, `_raw_spin_unlock_irqrestore` and `syscall` | 15% |
| New pages: `post_alloc_hook` and `init_pages_in_batches` | 5.5% |
| Delivery: `consume_feed_run`, `on_book_update` and `RankMerger` | 4.8% |
| `malloc` and `free` | 4% |
| The hosts' scans of their workers for activity, demand and limits | 2.4% |
| `BookHistory` searches | 2% |

Half of all samples are in the kernel. Outside the journal, only two functions of the program have over 1%, and both are in delivery.
Halving the total therefore probably needs fewer context switches and messages per step, rather than faster functions.

## Tried and not kept

A larger thread cache, `GLIBC_TUNABLES=glibc.malloc.tcache_count=1000`, at `--scale 0.002 --strategies 60`, in the order of the runs:

| Setting | CPU seconds |
|---|---|
| Default | No result within a timeout of 40 s; the cause was not determined |
| Larger cache | 28.9, possibly overlapping the first run's processes |
| Default | 21.7 |
| Larger cache | 21.3 |

The difference is within the noise.

Two later runs of that command did not hang. One used 6815dcc and `--seed 5301`; the other used 2ad3285 and `--seed 5302`. They took 78 and 91 s,
advanced in every 10 s that was inspected, and gave no wrong verdict. The load average on the 2 cores was 26 and 51, so these times prove little.
They show that load alone can exceed 40 s, but not that it caused the first timeout.
