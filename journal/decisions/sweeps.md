# Sweeps

**Problem.** A planted race appeared in 0, 2, 3 and 8 of 10 seeds at four latencies, so one seed on one day misses much. One night also leaves 60 to 70% of a cluster's time idle.

| Option | Assessment |
|---|---|
| One run with a session for each strategy, day and seed | Not built. A run has one tape, one feed and one seed in every stored format, and a bad tape would end all days |
| One run for each day, with the seeds as an expansion | Not built. It would read each tape once and build each book once, but a strategy's delays follow its name and the run's seed, so no result would equal a night's |
| **A child `lomond run` for each day and seed** | Chosen. Resuming, refusing changed input and each run's report exist already, and a failed run is reproduced by its own command |

Later seeds take the feed from the first one's journal. They wait for that run's end instead of its feed's, which costs nothing while there are at least as many days as jobs.

## How many at a time

A fixed number is wrong for either a spec with one strategy on 32 cores or a full night there. The sweep adds a run when the profile of its newest one shows a quarter of the cores idle after start-up,
so one rule serves a laptop and a cluster. That admits about one run a second, so runs below a second go in turn. The cap of 8 is for memory: each run takes a machine's whole budget as its own.

## Dividing a cluster

A twentieth of a night uses about 4,000 CPU seconds on 131 one-core machines, and about 430 on one machine, because each further machine receives the feed, builds books and flushes for itself. That is 30 of the run's 68 s
on every core, so runs that each use the whole cluster can gain at most a factor of 2.2. The sweep therefore gives each run a part, through `--machines`.

| Option | Assessment |
|---|---|
| A derived cluster file for each run | Not built. Edits of the real file would not reach the runs, a lost machine would have no spare, and each run would store the derived path |
| **The other machines are the run's spares** | Chosen. It is one step before the planner, and serves two users of one cluster too |

**The question for separate machines:** what share of the time in turn does `bench/sweep.py --scale 0.05` take on 131 of them? Namespaces share their cores, so they cannot show it.

One sweep of 5 days by 4 seeds at 73d36e1c, with seed 8104 and correct verdicts, took **800 s**. Three of its runs alone took 63.4, 70.7 and 64.1 s, which extrapolates to 1,321 s in turn. That is **0.61, against the target of a third**.
The undivided sweep was not timed, so the gain of dividing is not known.

**Wrong guess: that a run on 26 machines would be limited by its CPU time.** The first five took 133 to 234 s, and the others, on 8 machines each, 280 to 447 s. In one of the first, the nodes had used about 1,000 CPU seconds
after 111 s, but a commit took 5.9 ms on saturated machines while others waited. Only five runs could start in the first 130 s, and the last run had the cluster to itself.

**The questions for a fifth of those machines:** what does a run cost on 4, 6 and 12 of them, which is about its share if all 20 run at once? And where does the launcher's memory go when it follows a hundred groups?
On one shared machine, 100 machines as processes lose each other's heartbeats.

**The question for 52 machines:** with eight runs at once, relays and the later seeds' copies, what is left between a run alone on its share and the sweep's end?

## Not mixing inputs

The first design skipped finished runs, which would have shown old results after an edit of a strategy. Each run's command is now repeated, and a refused run's summary is not read. Runs that have not
started cannot refuse anything, so the sweep keeps a copy of the spec, and counts a strategy only in runs with its first build.

## Not built or measured

- Later seeds could start when the feed is journalled, after 20 s.
- Runs could overlap on more machines each, so that their busy sessions keep short commits.
