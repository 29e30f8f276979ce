# Sweeps

**Problem.** A planted race appeared in 0, 2, 3 and 8 of 10 seeds at four latencies, so one seed on one day misses much. One night also leaves 60 to 70% of a cluster's time idle.

| Option | Assessment |
|---|---|
| One run with a session for each strategy, day and seed | Not built. A run has one tape, one feed and one seed in every stored format, and a bad tape would end all days |
| One run for each day, with the seeds as an expansion | Not built. It would read each tape once and build each book once, but a strategy's delays follow its name and the run's seed, so no result would equal a night's |
| **A child `lomond run` for each day and seed** | Chosen. Resuming, refusing changed input and each run's report exist already, and a failed run is reproduced by its own command |

Later seeds take the feed from the first one's journal, and start when that feed is journalled, after about 20 s. On a divided cluster they [read the tape](#shortening-the-divided-sweep) instead.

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

The third row reverses an earlier rejection. Its price was that an edit of the real cluster file reached only runs that started or resumed afterwards. Since 71ccdcc3 the sweep rewrites the parts' files, whose launchers already
watch them. The same path gives the machines of a finished run to the others. A finished run then stores the real file's path, because a machine that leaves may hand its replicas to any other.

Each row is one sweep, and the builds also differ by other work. In the last, 13 runs had ended after 350 s, and the last one ran alone for 53 s. Later seeds were ready after 27 to 72 s.
The machines computed for 32,000 s, or 1,600 a run, and were idle for 34,000 s, with 5,000 s of steal time. So the cost would now allow a third, and the balance does not. The 20 launchers' machine had 16 GB in use.

With the last design, 3 days by 3 seeds on 60 machines took 428 s, and a single run 59.6 s, which is 0.80 of the time in turn. The runs ended after 302 to 427 s, with 11 to 99 handovers and 1 to 7 exclusions each.
The machines computed for 14,500 s and were idle for 12,100 s, with 2,600 s of steal time.

**Wrong guess, twice: that a run on its part would be limited by its CPU time.** A run ends with its slowest session. That one waits for commits on saturated machines while others of the part are idle, and a slow machine is a sixth of a part.

## Shortening the divided sweep

**The question:** why were the machines idle for half of the time? On 6 equal cores of one machine, a run kept them 86 to 99% busy. So the causes had to be the start, the differences between machines, and the policies.

59 one-core VMs ran `bench/sweep.py --scale 0.03 --seed 8431 --days 3 --seeds 3`, which has the parts of the full sweep. Each row is one sweep without predictors, in the order of the runs. Every finished sweep's verdicts were correct.
"Idle" is the share that a move's target needs. The builds also differ by other work, and equal settings differed by up to 18 s, so only the larger differences are certain.

| Change | Idle | Sweep, s | Mean run, s | The machines' busy and stolen time, s | Exclusions |
|---|---|---|---|---|---|
| Later seeds copy the feed | No moves | Stopped at 95% after 290 s | | | 2 or more |
| **They read the tape** (7cba4817); in this row, no exclusions as slow | No moves | 204 | 162 | 8,240 | 0 |
| | Any | 208 | 190 | 11,070 | 7 |
| | 50% | 209 | 180 | 9,540 | 15, nearly all as slow |
| Shared successors (fc351ce0); parts in the order of the machines' speeds; a slowdown of 100 for an exclusion | 25% | 191 | 157 | 8,730 | 2 |
| **All runs' CPU time counts** (70aa86aa); **only smaller parts get the fastest machines** (1cceb73a); both paths [on one machine](colocated-paths.md) | 25% | 233 | 173 | 9,800 | 16, as silent |
| | No moves | 219 | 154 | 8,150 | 10, as silent |
| **Tasks start one at a time** (a7f029d2); **four times the silence timeout** (226f9ffd) | 25% | 181 | 153 | 8,110 | 0 |
| Without shared successors | 25% | 184 | 150 | 7,890 | 0 |
| With them | 12% | 199 | 170 | 9,600 | 0 |
| | No moves | 189 | 145 | 7,170 | 1 |
| With them | 38% | 171 | 144 | 7,360 | 0 |
| **Without them** (45a4ade5) | **38%** | **165** | 146 | 7,390 | 1 |
| Without them | 25% | 166 | 142 | 7,560 | 0 |

| Finding | Evidence |
|---|---|
| A copy of a running feed starts late | The later seeds started after 20 s, and were ready 30 to 142 s after that. Their file servers have the lowest priority on saturated machines, which is the probable cause. A copy also cost its sequencer 10.9 CPU seconds, and the tape 9.8 |
| Free balancing costs what it gains | Its runs kept their machines equally busy, with a third more time and 41% more packets. A session on a machine without one of the run's replicas adds rounds of its own |
| No balancing leaves one straggler | One machine needed 185 s, where half of its part had finished after 100 s |
| Healthy machines were excluded as slow | A machine with two runs kept the available share that it had when the second one joined, which was during the start |
| The fastest machines were excluded as silent | Each started about 45 verdict tasks in one pass of its agent. Its replicas then moved, with a copy of the feed, to slower ones |

- **Wrong guess: that many small sessions should share a successor.** In two pairs, the sweep was 3 s faster and 6 s slower with that. Commit 45a4ade5 removes it.
- **Wrong guess: that an idle probe predicts a machine's speed under load.** The agent's probe, a flush, a compression and a sleep had correlations of 0.28 to 0.46 with its busy time in a sweep. So placement does not weight machines by speed.
  The probe only gives the fastest ones to the parts that have a machine less. Ordering all parts by it put the slow machines together, and those two runs ended 18 and 25 s after the others.
- The balancer had a second idle test for machines of other runs. Its model counts their work now, so only `min_target_idle_share` remains (d497c0c5).

## The result

`bench/sweep.py --cluster FILE --scale 0.05 --seed 8551` at 46684ef7, without predictors, on 131 one-core VMs and a launcher with 8 cores. A smaller sweep had run on most of them before. Other nights ran on further VMs meanwhile, and
with over 256 VMs in all, the first packet to a peer can be delayed. Five single runs between the two sweeps took 44.2, 42.6, 45.0, 42.5 and 45.2 s. **The other 15 are extrapolated**, to 878 s, so the target is 293 s.

| | First sweep | Second sweep |
|---|---|---|
| **Duration; share of the time in turn** | **358 s; 0.41** | **304 s; 0.35**, from its files' times |
| Limit: the machines' busy and stolen time, over 139 cores | 175 s | 176 s |
| The launching machine's limit: 20 tapes on 8 cores | All were journalled after 52 s, while the runs advanced | 46 s |
| Runs that had ended: half; 90%; 19 of 20; all | 209; 261; 285; 354 s | 210; 240; 251; 302 s |
| Busy, idle and stolen in the first half | 78%, 15%, 7% | 81%, 12%, 8% |
| The same in the last quarter | 4%, 96%, 0% | 5%, 95%, 1% |
| A run's nodes' CPU seconds; handovers and exclusions of all runs | 706; 290 and 0 | 708; 288 and 0 |
| Verdicts | All correct | All correct |

**The target is not met**, although 19 runs of each sweep ended within it. The sweep had taken 510 s, but the single runs have also fallen from 54 s.

| What stands in the way | Measurement |
|---|---|
| The last run has the slowest machine | It was the same machine both times. It was busy or stolen for 96 to 98% of the sweep, with 15 to 17% stolen, and so also while the cluster was idle. That is not slow enough for an exclusion |
| Moves relieve it too little | That run had 54 and 61 handovers. The machine keeps its replicas, replays and feed, and a host's last sessions keep its books |
| A session that moves to an idle machine still commits through saturated ones | The target has no replica, so the quorum took 9 to 11 ms there, as on the source |
| A finished run's machines come late | The first were free after 163 to 168 s, when a follower has to repeat half of the day |

## Not mixing inputs

The first design skipped finished runs, which would have shown old results after an edit of a strategy. Each run's command is now repeated, and a refused run's summary is not read. Runs that have not
started cannot refuse anything, so the sweep keeps a copy of the spec, and counts a strategy only in runs with its first build.

## Not built

- Sharing a feed and books between the seeds of a day on a host, or rounds between a machine's sessions. Either lowers the cost of a run.
- Moving a slow machine's replicas and replays to the idle machines that a run has been given, so that its moved sessions commit there. This is the next step against the tail.
- A threshold for exclusions as slow that falls once whole machines are idle.
- Parts that are sized by the speeds which an earlier wave of the sweep has measured under load.
- A faster `--feed-from` while the earlier run saturates its machines.
