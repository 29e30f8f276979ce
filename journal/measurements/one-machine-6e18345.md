# One machine at 6e18345

[Performance](../../docs/performance.md) supersedes these figures. All runs used one VM with 32 AMD EPYC cores and one disk, and had the benchmark's three kills. Every verdict was correct.

## Full nights

**The targets of 250 s and 6,500 CPU seconds are missed.** The command is `bench/night.py --scale 1`. On another VM and with other seeds, bde5c00 took 435 to 461 s.

| Seed | Last verdict, s | Machine's CPU seconds | Steal, s | Largest process, MiB | Journal per copy, GB | Busiest `live` session's commits |
|---|---|---|---|---|---|---|
| 3201 | 513.3 | 13,683 | 17 | 1,608 | 17.46 | 539,024 x 884 us |
| 3202 | 481.7 | 12,769 | 7 | 1,987 | 16.99 | 550,170 x 806 us |
| 3203 | 465.4 | 12,545 | 8 | 2,086 | 17.10 | 512,531 x 822 us |

Those commits are 91 to 93% of the night. The largest process is the `replay` host. The nodes and workers report 8,200 to 9,100 CPU seconds;
the remaining third includes the pollers. With `--hashes`, seed 3201 gave `4df55e16c77c1c7b` for all exports and `4bfb8b1ec07afef0` for the feed.

## Alternately with 25c739a

Seeds are 3211 to 3213. The runs on 8, 4 and 2 cores ran at the same time under `taskset`, and shared the disk. Their CPU time with polling was not recorded.

| Options | Cores | Last verdict, s | 25c739a | Machine's CPU seconds | 25c739a |
|---|---|---|---|---|---|
| `--scale 0.03` | 32 | 22.3, 20.7, 21.9 | 22.0, 23.5, 20.1 | 495, 474, 488 | 528, 566, 489 |
| `--scale 0.01 --shape baskets` | 32 | 6.8, 6.7, 7.4 | 8.7, 8.2, 7.7 | 129, 127, 139 | 152, 152, 142 |
| `--scale 0.005` | 8 | 19.0, 18.8, 21.4 | 24.3, 25.0, 22.6 | | |
| `--scale 0.005` | 4 | 30.8, 30.2, 33.1 | 38.7, 38.2, 37.5 | | |
| `--scale 0.02 --strategies 5` | 2 | 12.2, 14.7, 14.0 | 13.2, 17.8, 15.0 | | |

## Not measured

- How a commit's 0.8 ms divides among the relay, the replicas, the device and the wait for a core. [commit-hops.md](commit-hops.md) has that.
- Whether recovery explains the difference between runs with and without kills in [scheduler.md](../decisions/scheduler.md).
- 1,000 strategies, and a full news night.
