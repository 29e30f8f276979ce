# The sequencer's copies, and a strategy on 500 instruments

## Problem

Without a commit for each step, as with predictors, two machines set a night's length: the sequencer's, which sent three copies of the feed, and those of the widest strategy.

## The sequencer

| Option | Decision |
|---|---|
| Other machines validate and compress | Rejected by arithmetic. The sequencer would send them 31 bytes per message, instead of three times 6.7. Its own work takes 170 CPU seconds a night, in parallel |
| Replicas request each record from the one that has it | Not built. That adds a flush and a round trip, and a transfer that takes over 50 ms is requested twice |
| **One replica pushes each record to its peers** | Chosen |

The first attempt at that (f2cb117) took 200 ms per slice. It chose the forwarder again for each commit. The likely cause is that batches from two forwarders overtook each other, and a replica that dropped one then waited for
the transfer delay. Each stream now keeps its forwarder. A pushed batch is an ordinary transfer, so the protocol's safety does not change.

`bench/namespace_night.py --workers 12 --scale 0.01 --no-orders`, one run each: the sequencer's machine sent **68 MB instead of 199**, and all machines 508 instead of 492. The tape took 3.3 s instead of 3.7.

**It bought no time on the measured cluster,** whose sequencer has 8 cores: [5% of a night](../measurements/feed-traffic.md#against-the-release) was journalled in 9.5 s with it and 8.3 s without, and the nights took 81.7 and 82.4 s. The sending moves to 24 small machines
that also run sessions. It stays for a sequencer on a small machine, where 11 GB less should be about 270 s of its only core at 25 ns a byte. That case was not measured.

## The widest strategy

CPU seconds for 32 M messages, of which it receives 19 M, on one machine. They include the first touch of each ring, which is about a third of the hosts' time.

| Live host | Gateway | `live` worker | Publisher | `sim` host | `sim` worker | `replay` host | Replays and audits |
|---|---|---|---|---|---|---|---|
| 4.5 | 4.6 | 1.5 | 2.6 | 5.9 | 1.0 | 1.8 | 2.1 |

The first four shared one core, and so did the others. [Book building](book-building.md#with-a-nights-books) is limited by memory, and the three sets of books are separate on purpose. So the planner gives such a strategy's gateway and its replays
machines of their own, if there are some without a session. With predictors it takes the least loaded ones. Each costs another copy of the strategy's feed, and the gateway a round trip that overlaps the commit.

That strategy alone on one-core machines, with 40 M messages, two runs each. A single host paces the sequencer, so these do not show what its forwarding gains.

| | `live` ends, s | Last verdict, s |
|---|---|---|
| Two machines, and three copies from the sequencer | 16.2, 15.1 | 19.9, 19.5 |
| Two machines | 15.9, 15.4 | 19.2, 18.9 |
| **Four machines** | **11.8, 10.6** | **16.3, 16.5** |

## Not built

- The controller does not separate them later, and a move reunites a host and its gateway.
- No night with predictors was run.
- One host's books are not divided among machines, because its workers read them from shared memory.
