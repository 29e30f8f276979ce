# The night on small machines

This continues [many-machines.md](../decisions/many-machines.md).

**The question for separate machines:** with a publisher and a commit round per machine, does the news night's time fall from 36 to 132 one-core
machines, and which resource limits it then? Network namespaces show bytes and packets, but not a round trip of over 1 ms or a packet's cost in a tunnel.

All runs are `bench/night.py --shape news --no-kills` on one-core VMs with idle round trips of 1.7 to 1.8 ms. Each is a single run, and only rows of one cluster compare.
The final figures are in `docs/performance.md`.

## Steps

| Cluster; scale | Build | Machines; of the journal | Last verdict, s | Without orders, s |
|---|---|---|---|---|
| A; 0.02 | 25c739a | 132; 24 | 170 | 103 |
| | Publishers on a tree (b4afa9d) | | | 34 |
| | Several publishers that read the journal (7fd632d) | | | 28 |
| | The tree and shared books (faa9d35) | | 103 | 28, 27 |
| | That with a window of 24 slices | | | 28 |
| | faa9d35 | 36; 3 | 191 | |
| B; 0.02 | Also rounds, engines' copies and the planner (4d780f4) | 132; 36, or 24 without orders | 129 | 27 |
| | That with slices of 524,288 messages | 132; 36 | Stopped at 39% after 91 | 21 |
| | 4d780f4 | 36; 6, or 3 without orders | 126 | 26 |
| B; 0.01 | No trailing windows for busy strategies, and bulk forwarding (5912677) | 132; 36 | 76 | |
| | That, with workers that preempt and bulk work at niceness 12 | | Stopped at 80 | |
| | That, without the hold for returning sessions | | 73 | |
| | That, with 12 slices of 262,144 messages | | 94 | |
| | 25c739a | | Stopped at 24% after 100 | |
| C; 0.02 | With bulk forwarding (9f4c291) | 132; 33 | 76 | 63 |
| | Without (0a8e765) | | 78 | 24 |

Cluster B had machines with 30 to 45% steal time, and the controller excluded three to five of them in each run at scale 0.01. Its differences of a few seconds mean nothing.
The sections below give the separate gains of the planner, of rounds and of engines' copies.

## Wrong guesses

- **That the trailing windows' rule held for any host.** With three strategies on a host, every quoter was one of "at most two very active strategies". A run opened 190
  trailing windows and reloaded 28,906 chunks. Runs with three or more hosts now move a busy strategy only if it is at most 1 in 16 on its host.
- **That larger slices would help.** They save a fifth of the time without orders, but with orders the start of the run is much slower. The cause was not isolated.
- **That all interfaces count.** The tunnel's interfaces made the first byte counts about three times too high. Only the one with the machine's address is counted.

## The planner

Three journal machines were saturated by 32 workers, and 24 were 75% busy with 107. With no roles in the cluster file, one machine in four now holds a replica.
That took 76 s on 132 machines and 77 s on 36, against 78 and 87 s with the same counts written by hand.

The loads in `load_model.cpp` are nanoseconds per tape message, rounded from cluster A's CPU times. A strategy's steps have the weight 500, which is about twice their CPU
time, because other work on the machine delays them.

## The limit

The session with the most steps commits in 2.1 to 3.2 ms, and then waits a quarter to a third of the run for the window. Sessions on slower machines, or on those without
an engine, hold it. There are 40 engines for 98 workers, and 63% of the match requests left their machine on cluster B. So 132 machines are no faster than 36.
A program with only the steps took 7.5 s for 2,000 of the busiest session's on 131 machines, and 10.6 s on 35. Scaled to the night's steps, that is 70 to 73 s and 98 to 103 s.

Without orders, the sequencer's machine is the limit: it sends three copies of the compressed tape.

## What sets the pace

**The questions for separate machines:** which sessions, machines and waits make the news night longer than its busiest session's commits? Does a full night finish
there with the export hashes of one machine, and what does each kind of fault cost during a burst?

All runs are on one cluster of 132 one-core machines. At scale 0.02 and seed 3211 the night took 96 s, and the machines were busy for 31% of it.
Most sessions commit in 2.3 to 2.8 ms. The slowest ones take 4.4 to 4.7 ms for about 16,000 commits, which is 74 s. A window of 32 slices let the others run ahead, but those sessions
then took 5.7 to 6.0 ms, and the night 103 s. **So the window is not the limit.** In one sample of a worker and one of a replica, the tunnel took 20 and 27% of the core.

Commit aeada08 has these variants behind temporary switches, and ea68274 the step estimate by itself. The runs are at scale 0.01 with seed 3212.
*Placement* expects steps in proportion to the logarithm of a strategy's instrument count, and prefers the least loaded host to one with the same partitions.

| Variant | Last verdict, s |
|---|---|
| None | 55.5 as the first run, and later 50.4 |
| Bulk threads in the idle class | 50.0 |
| That and placement | 49.1 |
| Both, and the publishers in the idle class | 49.8 |
| Both, and every round to three replicas | 49.4, with 25% more packets |
| Both, and every record sent at once | 54.1, with 21% more packets |
| Both, and workers that preempt | 47.3 |
| That, without the hold for returning sessions | 46.6, and 52.0 with one machine excluded |
| Placement and workers that preempt | 48.4 |
| That, without the hold | 58.0 with one machine excluded |
| That, without the hold and with 16 journal groups instead of 11 | 52.2 |
| That, without the hold and with 4 slices of 262,144 messages | 47.3 |
| Only the step estimate, and workers that preempt | 52.0; 55.3 with the idle class |

**All are rejected.** None differs from the second run without changes by more than the two such runs differ from each other. The idle class would also let any other
program starve the feed.

**Wrong guess:** that the first five runs, which fell from 55.5 to 46.6 s, showed four gains. Repeating the first and the last removed the difference.

The full night shows the slow commits too: its busiest session waited 1,828 of 1,992 s for commits of 3.4 ms, while
the cluster was 75% idle. With predictors, the verdicts after the last seal took 52 of 494 s.

## Where the slowest commits wait

**The question for separate machines:** in which hop do the slowest sessions lose their 2 ms: on their own core, on the network, or in a replica?

Commit 9f60d1d traces each hop. The runs are at scale 0.02 with seed 3211, in the order of the tables, on another cluster of 132 machines. Its idle round trips to three machines had medians
of 1.9, 2.3 and 2.8 ms, and a p99 of 5.6 ms. The first run had these times in us, averaged over the 80 sessions with over 10,000 commits:

| Hop | Mean | Median | p99 |
|---|---|---|---|
| The relay reads the request | 137 | 36 | 1,541 |
| The round starts | 169 | 11 | 2,173 |
| **Two replicas have answered** | **2,621** | **2,154** | **11,103** |
| The worker runs | 189 | 78 | |
| The gateway's reply, after the commit | 372 | 8 | 8,089 |

A replica has 0.25 to 1.1 ms of the third row, with its flush. The rest is the network, and it depends on the pair of machines: the slowest sessions' medians were 2.2 to 2.8 ms in this run,
and up to 4.4 ms in the next. **So the slowest link of a busy session sets the time.** The machine with the most steps adds 0.9 ms of its own, and one without an engine 0.4 to 0.9 ms for the exchange.

| Variant | Last verdict, s | p99 of the third row, us | Decision |
|---|---|---|---|
| None | 88.6 | 11,103 | |
| Bulk threads in the idle class, and workers that preempt | 104.3 | 10,394 | Rejected again |
| That, and a publisher forwards at most 2 MB/s to each child | 96.4 | 12,111 | Rejected. The runs also sent 16% more bytes |
| Only that limit | 100.6 | | Rejected |
| None | 95.2, 100.0 | | |
| Placement by the step counts of `--previous`, alternately with those | **87.3, 92.0** | | Gains 8% |
| Engines start no copies | 123.2 | | Copies gain 21%, and keep 46% of the match requests local instead of 1% |

**Wrong guess:** that the tail is a leader's burst of about 4 MB, queued ahead of the steps. Pacing it changed nothing.

The busiest session's 18,819 round trips and flushes alone take 45 s on this cluster. Starting takes 3 s, and the verdicts 4 to 8 s after the last seal. Moving a busy session away from a slow link
is what remains. It needs a stream that can change its group.
