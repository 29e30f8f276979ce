Superseded by [feed-distribution.md](feed-distribution.md) for the unicast feed and the sequencer's pauses.

# Many machines

**The question for separate machines:** does the night's time fall with their number, until the busiest session's floor of
steps x (round trip + flush) binds?

At a2904a6 it did not. 4 M messages and 300 strategies, with 314,000 live steps, took 51 s on one machine with 4 cores, 150 s on 8
one-core workers and 81 s on 32. The floor was about 5 s. The busiest session waited 10-13 ms per commit and 13-15 ms per exchange, at round
trips of 0.9-2.3 ms. Node counts came from the launcher's cores, strategies went to hosts in turn, and a session's gateway was
usually on another machine.

## Layout

Each worker machine runs the three hosts of its strategies and their gateway. The only remote hops of a step are then gateway to
engine and relay to replicas, and those overlap.

| Option | Decision |
|---|---|
| One path per machine, which repeats less feed work | Not built. It needs the ratio of the paths' costs, which changes with reconciliation. Three paths on each machine balance themselves, and replay fills the waits |
| A `cores` key in the cluster file | Rejected: it would be absent or stale. Heartbeat replies carry the count, which delays the start by 2 s if a machine is down |
| Each strategy to the least loaded host | Not built. Every host would start with a basket, and so receive most partitions |
| Bisect on the load per core, and put each strategy where it adds the least feed | Chosen. A host's first strategy may exceed the bound, because the widest basket would otherwise set it and leave machines idle |

The constants in `load_model.cpp` are in nanoseconds per tape message. They were first guessed from runs on one machine, and then raised to the
rough cost of packets between machines. The effect of that change alone was not measured.

| Load | First guess | Now | Origin |
|---|---|---|---|
| A strategy's steps | 100 | 500 | 1,000 steps per 4 M messages, each with 400 us of work and 17 packets for both paths |
| The same at its engines; at a replica | 20; 10 | 100; 80 | Four or five packets per step |
| Delivery, per message of the strategy | 240 | 240 | Four sessions at 60 ns |
| A machine's feed, per message of its partitions | 700 | 1,000 | Three normalizations, and a packet per 40 messages |
| Publication, per copy | 400 | 600 | That packet at the sender |

The next table is computed from the plan with the first guesses, not timed. It is the reference mix at scale 0.005 and seed 78, with 40 engines and unicast.

| One-core workers | Live hosts | Copies of the tape that they receive; with strategies in turn | Engines per host | Estimated load: mean; highest |
|---|---|---|---|---|
| 8 | 8 | 4.6; 6.8 | 38 | 5,640; 5,670 |
| 32 | 31 | 10.3; 14.8 | 26 | 1,610; 1,660 |
| 128 | 118 | 20.7; 22.3 | 15 | 490; 2,280 |
| 1,000 | 300 | 25.3; 25.3 | 7 | 70; 3,010 |

Grouping saves only about 30%, because most strategies mix busy and quiet instruments. From 32 workers on, the highest estimated load is
the engine of the busiest instrument, which has a machine to itself. So the model predicts that 128 one-core workers are no faster than 32, unless that
engine gets a larger machine or multicast. A match request is a pure function, so several engines could serve one partition; that is not built.

## First measurements

Separate VMs: a launcher and three journal machines with 2 cores each, and one-core workers. A flush took 0.155 ms and a round trip 1.1 to 1.35 ms.
The run is `bench/night.py --scale 0.005 --seed 2710 --no-kills`, built with clang. Its busiest session has 4,928 steps, so the floor is about 7 s.
Every verdict was correct. Each row is one run, and a2904a6 was not run on these machines.

| Workers | Build | Last seal; last verdict, s | Busiest live session: commit + exchange, ms |
|---|---|---|---|
| 8 | 2910f79 | 135.7; 185.5 | 5.9 + 9.8, and 54 s waiting for the feed |
| 32 | 2910f79 | 57.9; 107.3 | 8.9 + 1.6 |
| 32 | 2910f79 | 65.6; 122.5 | 7.4 + 1.1 |
| 32 | Remote reads start at 32 KiB instead of 1 MiB | 58.1; 108.7 | 9.1 + 1.1 |
| 32 | That, and 16 verdict threads (8beaeea) | 68.1; 83.1 | 9.5 + 1.6 |

Four times the workers seal 2.0 to 2.3 times as fast, against a target of 3. A step takes 8.5 to 11 ms, against a target of 2.8. The overlap hides the
exchange on 32 workers. The commit takes six round trips' time, and its cause was not isolated: each worker's core also runs three hosts, an engine and
the network tunnel. 128 workers were not tried, since the commit already limits 32.

The 50 s after the last seal were the verdicts. Each reads two books from the remote journal for its context. **Wrong guess:** that the size of those
reads was the cost. A profile then showed the launcher 74% idle, with two threads waiting for round trips. More threads cut it to 15 s.

## Why a commit took six round trips

It took one. The round trip itself was long, because the machines were saturated by packets. This is the run above, on 32 workers.

| Probe | Result |
|---|---|
| The busiest strategy alone | A commit takes 2.65 ms, at an idle round trip of 2.3 ms and a flush of 0.2 ms on that cluster |
| A TCP echo to the journal machines during the full run | Mean 5 to 7 ms, p99 29 to 37 ms. The commit took 10.3 ms |
| A two-core journal machine | 14,000 packets/s. The tunnel uses 0.9 cores, the replica 0.4, and 0.3 are stolen |
| A worker's connections to the journal, from `ss` | Followers of session streams have 45% of the segments |
| Workers, once there are 24 journal machines | Those with many quoters are 2-5% idle at 6,500 packets/s, with 26-28% stolen. Others are 50-70% idle |

**Wrong guesses:** that the relay had one round in flight (it sent each request at once), and that bulk threads delayed the steps.
Time slices of 20 ms for bulk threads, which let any other thread preempt them, gave 71.0 s against 69.5. Keeping every core awake with an
idle-priority loop made the idle round trip 2.3 ms instead of 1.5.

## Each change

Times are to the last seal. Each figure is one run, and runs of one setting differed by up to 17% above. The two sides of a row ran on the same
machines unless it says otherwise. *Small* is scale 0.005 and seed 2710 on 32 one-core workers. *Large* is scale 0.01 and seed 2801, with slices of 262,144
messages, on 96 two-core workers and 24 journal machines.

| Change | Setting | Without | With |
|---|---|---|---|
| Followers pause inside the reader, and probe other replicas after 2 s instead of 40 ms (43e4ea0) | Small, on two clusters | 59.8 s; commit 10.3 ms | 59.5 s; 7.2 ms |
| 24 journal machines instead of 3, with no further change | Small | 59.5 s; commit 7.2 ms | 69.5 s; 4.6 ms |
| The relay batches the sessions of a group (42f7b33) | Small, 12 journal machines, slices of 131,072 | 48.0 s; commit 7.2 ms | 47.0 s; 4.8 ms |
| The same | Large | 36.5 s; step 4.6 ms | 34.1 s; 4.2 ms |
| Strategies with equal build and parameters are spread over the machines (42f7b33) | Large, without batches | 48.0 s | 36.5 s |
| Slices of 131,072 messages instead of 16,384. A full night has larger ones anyway, so the default is unchanged | Small, 12 journal machines | 57.4 s | 47.0 s |
| Verdicts on the workers (e2271e9): last seal to last verdict | Small, on two clusters | 14 to 17 s | 5.4 s; about 1 s with larger slices |

Shorter commits gained little time on 32 workers, because the busiest session then waited for the window, which the most loaded machine held. More groups
made that worse: a relay's records go to more connections, and share fewer packets.

A batch is per journal group. A record waits for a commit in flight unless its session is further behind, and for a quarter of the last commit's
duration for sessions that have just got their replies. Without that second wait, the first session to resume would leave the others behind.

**Failed:** a cost per journal group in the planner, so that a machine's sessions would share groups (42f7b33, removed in 48be6b1). The greedy
packing fills a host before it opens the next. 64 strategies on 16 hosts used 62 pairs of relay and group, against 60 at random and 32 at best.
The runs from 42f7b33 on had that term, and none was repeated without it. A real solution would store each strategy's group instead of hashing the stream's name.

## The limit

`docs/performance.md` has the final runs: those on one-core workers at 42f7b33, and the others at ad85919. Time falls with the machine count until
about 32 one-core workers, long before the floor of 7.5 s binds. A pair of `live` and `sim` steps needs about 17 packets on its worker, or 1.7 to 3.4 ms of
that core. One busy strategy at the target of 3.5 ms would thus need most of a core, and several share each machine.

On 128 workers the commit meets the target with 1.9 to 2.5 ms, but the gateway's answer takes 6.5 ms more. That wait was not traced. It is 0.6 ms on two-core
workers with another seed, so the likely cause is a saturated core, of the worker or of a busy engine.

## Verdicts and the tape

The launcher's two cores spent the last 15 s receiving every session and the whole feed. `lomond node` now runs *tasks* for it, each in a child process. A
strategy's verdicts are a task on the machine that sealed it, which has its builds. Each task would read its partitions just to verify them, about 25
copies of the feed in all, so the replica's file server verifies a stream once instead. A task has a fixed list of file servers, and restarts when one of them changes state.

Remote reads still start at 32 KiB. In one verdict of the full night, 29 of 33 sources stopped within 96 KiB. Reads of 1 MiB would add up to 29 MB to its 88 MB.

The same tasks check, profile and hash a tape that the launcher lacks. If that machine is lost, the tape counts as deleted, which fails no run.

**The sequencer does not limit a default night.** It took 187 CPU seconds for 800 M messages, and its work does not depend on the machine count. Far ahead of the live
window it pauses 200 ms per slice, and wrote 1.3 M messages/s. That is four times the rate of a default night on 96 workers, and about that of one with predictors.

## The full night

The first attempt had default settings, and was stopped after 5 minutes, since it would have taken at least 45. The second had predictors and took 902 s.

- In both, `live` stood still for the first 200 s. One machine had only a strategy with a late `start_time`, and its host held the window at slice 0 until
  the sequencer got there. 4575691 removes that hold; no full night has run since. The progress line still shows 0% until such a host has released a slice.
- The worker was destroyed as `live` entered the 12:45:00 burst, and the journal machine a second later. The nodes moved after 3 s. 70 s later, the slowest live host had advanced
  by 1.5% of the tape instead of 11%, probably because its predictors had to start again. The moved replays took 260 s from the start of the tape.
- The verdicts took 31 s, with one journal machine replaced. None fell back to the launcher.
- Generating the compressed tape of 11.3 GB took 163 s on 2 cores. Hashing the 33 exports on 33 machines took 241 s, for the feed.
- Their combined hash equals that of the same seed on one 32-core machine, without predictors and with the benchmark's three kills.

## Connections

A gateway now connects to an engine on its first request, as hosts already did. With at most 64 engines and 8 journal groups by default, a
worker machine's outgoing connections do not depend on the machine count. Incoming ones follow the strategies: a replica has some per session,
and an engine two per host that needs it. The launcher has one per machine.

## Failover

A lost machine cost 20 s: its agent stopped the run after 10 s of silence, and the launcher waited twice that. Dividing both by six
was rejected. A launcher that stalled for 2 s would restart every node, and a 4 s partition of two journal machines would end the run.

- Replicas keep the long timeouts, since a group works without one. Only the other nodes have a short lease.
- An expired lease suspends them with SIGSTOP. A false expiry then costs the length of the stall, and no recovery.
- The lease counts from the machine's own timestamp, which the launcher echoes. Heartbeats that waited in a buffer, or that arrive over a
  link that works in one direction, cannot extend it past the failover.
- Nodes move only to machines that answer, so a launcher that is cut off moves nothing.

In network namespaces, with an unoptimized build on two overloaded cores and one strategy, a live host ran elsewhere 3.3 s after its
machine lost power, both times. Progress continued after 4.6 and 4.8 s. Larger checkpoints add their recovery time. That kernel lacks
`netem`, so nothing was measured with added delay.

The lease needs the agent to run within 0.55 s of its expiry. If it is later, as when a whole paused machine continues, an old node runs briefly
beside its successor, and the journal's epochs reject its writes.

## Not built

- One relay for the `live` and `sim` hosts of a machine, and several engines for one partition.
- A lost machine's hosts move whole, so up to three machines each take a third of its work.
