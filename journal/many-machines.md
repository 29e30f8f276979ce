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

The constants in `load_model.cpp` are estimates from earlier measurements, in nanoseconds per tape message. None has been fitted to a cluster run.

| Load | Value | Origin |
|---|---|---|
| A strategy's steps | 100 | 1,000 steps of about 400 us on both paths, per 4 M messages |
| The same at its engines; at a replica | 20; 10 | Guesses of 80 us and 40 us per step |
| Delivery, per message of the strategy | 240 | Four sessions at 60 ns |
| A machine's feed, per message of its partitions | 700 | Three normalizations, and a packet of about 16 us per 40 messages |
| Publication, per copy | 400 | That packet at the sender |

The next table is computed from the plan, not timed. It is the reference mix at scale 0.005 and seed 78, with 40 engines and unicast.

| One-core workers | Live hosts | Copies of the tape that they receive; with strategies in turn | Engines per host | Estimated load: mean; highest |
|---|---|---|---|---|
| 8 | 8 | 4.6; 6.8 | 38 | 5,640; 5,670 |
| 32 | 31 | 10.3; 14.8 | 26 | 1,610; 1,660 |
| 128 | 118 | 20.7; 22.3 | 15 | 490; 2,280 |
| 1,000 | 300 | 25.3; 25.3 | 7 | 70; 3,010 |

Grouping saves only about 30%, because most strategies mix busy and quiet instruments. From 32 workers on, the highest estimated load is
the engine of the busiest instrument, which has a machine to itself. So the model predicts that 128 one-core workers are no faster than 32, unless that
engine gets a larger machine or multicast. A match request is a pure function, so several engines could serve one partition; that is not built.

## Measured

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
reads was the cost. A profile then showed the launcher 74% idle, with two threads waiting for round trips. More threads cut it to 15 s. Reading the
manifests once for all verdicts should remove more; that is not built.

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

- The launcher still reads the tape, to check symbols, hash it and estimate loads.
- A lost machine's hosts move whole, so up to three machines each take a third of its work.
