# Sweeps

**Problem.** A planted race appeared in 0, 2, 3 and 8 of 10 seeds at four latencies, so one seed on one day misses much. One night also leaves 60 to 70% of a cluster's time idle.

| Option | Assessment |
|---|---|
| One run with a session for each strategy, day and seed | Not built. A run has one tape, one feed and one seed in every stored format, and a bad tape would end all days |
| One run for each day, with the seeds as an expansion | Not built. It would read each tape once and build each book once, but a strategy's delays follow its name and the run's seed, so no result would equal a night's |
| **A child `lomond run` for each day and seed** | Chosen. Resuming, refusing changed input and each run's report exist already, and a failed run is reproduced by its own command |

Later seeds take the feed from the first one's journal, and start when that feed is journalled, after about 20 s.

## How many at a time

A fixed number is wrong for either a spec with one strategy on 32 cores or a full night there. The sweep adds a run when the profile of its newest one shows a quarter of the cores idle after start-up,
so one rule serves a laptop and a cluster. That admits about one run a second, so runs below a second go in turn. The cap of 8 on one machine is for memory: each run takes a machine's whole budget as its own.

## Dividing a cluster

The target is a third of the time in turn for `bench/sweep.py --scale 0.05`, 5 days by 4 seeds, on 131 one-core machines. Each further machine of a run receives the feed, builds books and flushes for itself,
so a run costs less on fewer. These are single runs with seed 8104:

| Machines | Seconds | CPU seconds: Lomond's; the machines', with their tunnels |
|---|---|---|
| 131, at 73d36e1c | 63 to 71 | About 4,200 on the machines |
| 12 | 161 | 879; 1,430 |
| 6 | 231 | 686; 1,100 |
| 4, one of them slow | About 680; stopped at 82% | |

**The limit:** 20 runs of about 1,470 CPU seconds keep 131 machines busy for 225 s. Runs that each use the whole cluster could gain at most a factor of 2.2. So all runs start at once, each on its part.

| Design | Sweep on 131 machines |
|---|---|
| At most 8 runs through `--machines`, later seeds after the first one's end (73d36e1c) | 800 s, or 0.61. Only five runs could start in the first 130 s, and the last had the cluster to itself |
| All at once through `--start-on`, the other machines as spares (eb2b0b03) | **Collapsed** after 70 s, with 2,197 false exclusions, and was stopped at 1.7%. Every agent had joined 20 runs and served their control traffic on one saturated core |
| A cluster file for each run, with its part and as many neighbours (049ff79d) | 87% after 470 s, when it was stopped. About 8 agents were absent, and each run had 60 to 236 handovers between busy machines |
| Sessions move only to machines that are half idle (b4956cb6) | **510 s, or 0.47**, with seed 8431 and correct verdicts. Two single runs took 52.2 and 56.3 s, which extrapolates to 1,085 s. **The target is not met** |

The third row reverses an earlier rejection. Its price is that an edit of the real cluster file reaches only runs that start or resume afterwards.

Each row is one sweep, and the builds also differ by other work. In the last, 13 runs had ended after 350 s, and the last one ran alone for 53 s. Later seeds were ready after 27 to 72 s.
The machines computed for 32,000 s, or 1,600 a run, and were idle for 34,000 s, with 5,000 s of steal time. So the cost would now allow a third, and the balance does not. The 20 launchers' machine had 16 GB in use.

With the last design, 3 days by 3 seeds on 60 machines took 428 s, and a single run 59.6 s, which is 0.80 of the time in turn. The runs ended after 302 to 427 s, with 11 to 99 handovers and 1 to 7 exclusions each.
The machines computed for 14,500 s and were idle for 12,100 s, with 2,600 s of steal time.

**Wrong guess, twice: that a run on its part would be limited by its CPU time.** A run ends with its slowest session. That one waits for commits on saturated machines while others of the part are idle, and a slow machine is a sixth of a part.

## Not mixing inputs

The first design skipped finished runs, which would have shown old results after an edit of a strategy. Each run's command is now repeated, and a refused run's summary is not read. Runs that have not
started cannot refuse anything, so the sweep keeps a copy of the spec, and counts a strategy only in runs with its first build.

## Not built

- Sharing a feed and books between the seeds of a day on a host, or rounds between a machine's sessions. Either lowers the cost of a run.
- Giving the machines of a finished run to the others beyond their neighbours, which would shorten the last 160 s.
- Later seeds that read the tape again. Their 15 copies of the feeds load the launching machine at the start.
