# One round per machine

## Problem

A pair of `live` and `sim` steps cost about 17 packets. A stream's group was a hash, each path had a relay, each record went to three replicas, and four
followers read it back. Pacing, batches, deferred appends and requested flushes had separate thresholds, and the simulation ran none of them.

## The round policy

A throwaway event model compared policies. Cells are microseconds per step of the busiest session; rounds per step and relay. They are modelled, not measured.
*Large* has 600 sessions, 4 relays and writes of 0.2 ms. The others have one core, a round trip of 1.7 ms and 0.5 ms of CPU per round.

| Policy | Large | 3 strategies | 10 strategies |
|---|---|---|---|
| Send at once | 554; 11.6 | 3,228; 2.7 | 4,605; 6.0 |
| One round in flight | 803; 2.0 | 4,792; 2.0 | 4,894; 2.0 |
| Wait for any session that is further behind | 676; 1.5 | 3,409; 1.4 | 3,542; 1.4 |
| Only if it is 8 of its steps behind. Chosen for one machine | 547; 3.1 | 3,098; 1.8 | 3,222; 2.4 |
| That, and hold for returning sessions. Chosen for clusters | 632; 1.1 | 3,099; 1.0 | 3,411; 1.1 |

**Wrong guess:** that the order of positions alone identifies the critical session. The busiest one is often just ahead of another, and then loses a whole cycle.

## Measurements

Single runs at scale 0.004 and seed 5 on a loaded machine. Other changes landed between the builds, and the parts of bec7f50 were **not measured one by one**.

| Measure | 25c739a | bec7f50 |
|---|---|---|
| 4 cores, 300 strategies: sampled CPU seconds of the replicas; the relays | 14.9; 6.3 | 10.7; 4.0 |
| There, followed records that came from a replica | All | 27 of 959,826 |
| 7 workers in network namespaces, 21 strategies: packets that the journal machines sent | 136,648 | 67,720 |
| There, the busiest session's commit, us | 1,446 | 1,595 |

On 32 quiet cores a commit took 631 us at df6b1fe, and on 132 machines 3.8 to 4.6 ms at a round trip of 1.8 ms. **Neither latency target is met.**
Log writes above 8 KiB then moved to the log thread (642ae68), which was not timed alone.

## Rejected and not built

- **Replicas forward bulk records** (f2cb117). The sequencer's machine sent 42 MB instead of 123, but the namespace night took 40 s instead of 6, about 200 ms
  per slice. The simulation did not show it, and the cause was not isolated. The transfer delay and the sequencer's slow interval both have that length. [A later design](sequencer-and-wide-strategies.md) works.
- **Compress once.** zstd takes 2.9 of the replicas' 10.7 CPU seconds. Each replica cuts blocks at its own checkpoints, so sharing them needs a new storage
  design. Other levels do not help: -7 saves a tenth of the time and stores 35% more.
- **Sort records into streams later.** Every read, fence and report would have to settle its stream first. Replicas still apply each record when it arrives.
- **A relay in the supervisor** would need no takeover, but has no node status for its waits and counters. A paused host now also pauses its relay's other paths.
