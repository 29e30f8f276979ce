# What the feed costs, and the least that it could

## Problem

The full night on 499 one-core machines forwarded 224 GB, which is 42 copies of the feed. Its hosts used 16,300 CPU seconds, its gateways 4,600 and its publishers 3,200. A successor repeated the whole day at the
price of a writer. The tape took 130 s on 8 cores.

**The questions for separate machines:** what do the changes below save where caches are cold and a tunnel carries the bytes? What limits the sequencer once it has all its cores?

## Where the bytes go

These are copies of the tape, computed from the generator's shares and the strategies of seed 8103.

| Reader | Copies |
|---|---|
| The 300 subscriptions, for one path | 16.6, of which quoters and cancellers have 3.6 |
| Both paths, since nearly every session has a machine of its own | Up to 33 |
| The leaders of four groups, and the engines | 4 |
| 880 moves, their sources, which kept the instruments of sessions that had left, and replays that had lost their `sim` host's pace | The remainder, at least 5 |

The least for this placement is thus 180 to 200 GB. Only the placement can halve it. The 180 strategies that are no quoters or cancellers have 13 of the 16.6 copies, and a fifth of the steps:

| Those 180 share hosts, each with up to 60% of the tape and this many steps | Hosts for a path | Their copies | All copies, for both paths |
|---|---|---|---|
| Each alone | 180 | 13.0 | 33.2 |
| 200,000 | 41 | 6.6 | 20.4 |
| 400,000 | 21 | 5.1 | 17.4 |

Book building would fall in the same ratio, and their rounds would be shared. But a first run does not know which strategies those are, and two busy sessions on one machine cost the night more than any bytes.

Of that night's 4,688 slices that a parent did not supply, 4,571 came in the first 130 s, in which half of all bytes were forwarded. So they were probably timeouts of saturated leaders. A member now asks the next group's leader before the journal,
which also spares the feed's replicas a tenth of all requests when a tenth of the machines are lost. That has a test, and no measurement.

## Where the CPU time goes

Each path receives 13 G messages. The counters of that night give about half of the hosts' time to books, at 190 ns per message. Most of the rest is the relay, at about 130 us for each of 61 M rounds.
A subscribed message was built into a book with its index three and a half times: by the live host, the gateway, the `sim` host and, for 55% of the slices, the `replay` host. Its decoding takes 28 ns, its event 60 and the index 55 more.
Even a feed without any cost would leave 36,000 of the 51,400 CPU seconds, because replicas, relays and workers take those.

## Books

One process took 8, 30 or 160 instruments, drawn as the night's strategies draw them, from a tape with 80 M messages and 2 M live orders. It evicted the caches before each slice of 524,288 messages. A cell is the sum of each slice's least time
in three or four passes, in ns per message. The variants of a row ran side by side on a loaded machine, where equal code differs by 8%.

| Variant | Instruments | Books only | Events | Events and index |
|---|---|---|---|---|
| Before; **a small table for recent orders** (854a994a) | 8 | 54; 43 | 61; 52 | 117; 112 |
| | 30 | 66; 55 | 82; 64 | 149; 135 |
| | 160 | 64; 51 | 75; 61 | 133; 109 |
| Before; that, with an index that copies the unchanged orders in one call (abd8a2a5, removed in 10992fce) | 8 | | | 124; 135 |
| | 160 | | | 127; 147 |

Nine in ten messages concern an order that is less than a second old, while 99% of a busy book rests. Every add missed the cache in a table sized for the resting orders, and every message paid for three stages of prefetching.

That first version made small books slower, which this workload did not show: `book_building` took 48 ns instead of 34 for the events of 50 books with 200 orders. Their recent table was always nearly full, and most orders were moved.
A book of up to about 380 orders now keeps them all there, and one with fewer orders than messages skips the loads ahead. Side by side, for events and with the index:

| Workload | e8846b8c | Final |
|---|---|---|
| `book_building`: 50 books of 200 orders | 47; 75 | 46; 77 |
| 2,000 of 200 | 69; 121 | 71; 123 |
| 2,000 of 1,000 | 107; 169 | 93; 173 |
| The night's 160 instruments | 67; 125 | 62; 120 |
| Its 8 | 72; 126 | 57; 120 |

Limits of 770 and 3,000 orders were within the noise of that.

**Wrong guess:** that the index is slow because four passes visit every resting order. The rejected design had only a `memcpy` for them, and numbered each order's changes as they happened. Those passes had also loaded the links, and its
scattered stores to cold memory cost more. Non-temporal stores, loading the links first and huge pages each recovered at most a tenth.

| Tried, not committed | Gain |
|---|---|
| `-march=x86-64-v3` | 2 ns in decoding, and none in the index |
| A loop of its own for a run of one instrument's messages in the first pass | 3 ns |
| In the copy: no store to an unchanged link; vector and non-temporal stores | Within the noise |
| Filling or prefetching the changes before their sort | Within the noise. Omitting that sort would save 18 ns |

## Fewer indexes

| Case | Decision |
|---|---|
| A follower or a restarted session, below its stream's end | No index. The host finds that end by a binary search, and reads the last venue checkpoint and mark |
| The controller passes the position instead | Not built. It is a second old, and a restart on the same machine has none |
| A worker switches its host over once it has caught up | Not built. The handover would wait for a further window of slices, for ever if the writer is stalled |
| A restarted replay, below its audits' checkpoints | No index |
| A `live` session with over 2,000 messages per step | No local venue, and so no index. It waits about 50 us longer per step. The decision is final for that process |
| The gateway indexes only slices with a request | Not built. The queues must be kept anyway, so it would save about 200 CPU seconds a night |
| `sim` is ahead, and about to leave its `replay` host behind | It waits. Its verdict needs that host anyway, and the second set of books was also a second fetch |

A host's guess can be wrong, as when the journal loses records or a worker restarts. The worker then builds that slice privately, so a guess costs only time.

One strategy without `on_save` on 60 instruments, with 17 M of 80 M messages, ran on one machine with and without a kill of its three hosts at 80%. CPU seconds of three alternating runs, which include the first touch of each new ring:

| | e8846b8c | With the changes |
|---|---|---|
| Live host, without the kills | 3.7, 3.6, 3.6 | 2.3, 2.4, 2.5 |
| `sim` host | 3.7, 3.4, 3.5 | 3.1, 3.2, 3.3 |
| The kills add, in the live host | 2.4, 3.9, 2.4 | 1.7, 1.5, 2.0 |
| In the `sim` host | 2.6, 3.9, 2.2 | 2.1, 1.7, 2.2 |

That run has one live host, so both builds took the passed slices from the journal. On a cluster, a follower that was ahead of the slowest host had received them as packets.

## On separate machines

24 one-core machines and a launcher with 8 cores ran `bench/night.py --scale 0.08 --seed 7511 --strategies 15 --engines 3 --no-kills --compress-tape`, with 2 M live orders and slices of 524,288 messages, without predictors. The builds alternated, and every
verdict was correct. The new one has all other changes of that day too, among them a balancer that moves more, but a source still keeps its instruments. Its first run was the machines' first.

| | e8846b8c | New |
|---|---|---|
| Handovers | 3, 3, 6 | 14, 14, 10 |
| CPU seconds of the hosts' books | 26.7, 28.7, 28.1 | 27.9, 24.5, 23.9 |
| Of the `replay` hosts | 9.3, 10.0, 9.9 | 8.0, 5.7, 5.9 |
| Slices that those copied | 896, 781, 805 | 869, 1,020, 1,051 |
| MB forwarded | 1,129, 1,133, 1,178 | 1,253, 1,201, 1,152 |

So the books cost a tenth less despite three times the handovers, and **no byte was saved**. In so short a night, a quarter of the books' time is the first touch of the rings.

A full night on 249 machines, with the changes up to the `sim` host's wait and 585 handovers, sent 311 GB and used 38,300 CPU seconds: replicas 11,500, hosts 12,700, gateways 4,300, publishers 2,500. **Neither half is reached.** It showed two more things:

| Finding | Response |
|---|---|
| Live hosts received 334 M packets, where the subscriptions fill about 300 M. A source kept the instruments of sessions that had left | It drops them at the next slice. That has tests, and its gain is not measured |
| `live` sessions waited 6,200 s for gateways instead of 800, and their longest stall was 12 s. The busiest waited 4 s | None. A light session's host is now faster than its gateway's copy, so the wait for books [has only moved](../measurements/night-profiles.md#the-waits-for-gateways) |

## The sequencer

It already sent one copy. It used two of the eight cores for 150 ns per message, and one thread both decompressed and cut the tape. These are the seconds until the tape above was sealed, with three observers and 8 groups for the feed. About 1 s of each is the start.

| Build | Seconds |
|---|---|
| e8846b8c | 7.8, 7.8, 7.8 |
| All cores, and a thread that reads ahead (2608aff1) | 6.3 |
| Also the next batch is compressed during a commit | 6.1, 5.7, 6.1 |

The full night on 249 machines, with the second row, took 83 s instead of 99 to 130. Reading and decompressing need about 35 s, so the tape is not yet the limit. With one group for the feed, which is the default for 24 machines, both builds took 10 to 13 s.
The one-core machines that store the feed therefore probably set the pace.

## Not built

- More than 8 groups for the feed. A cluster of hundreds could spread its replicas further.
- A gateway keeps the instruments of a session that has left for 256 slices.
- Gathering the light sessions on few machines once their steps are known, which is after about 15 s. It needs a successor host for many sessions from many sources.
- An image that refers to its predecessor's resting orders. It would have 110 bytes per message instead of 250, but no longer be one block.
- Codes for times and references that fit each section. They would save 6% of a generated tape's bytes, by calculation, and need a new format.
- The coordinator keeps an idle connection to each live host, and an engine to each gateway that has used it. Both follow the strategies and not the machines. The coordinator used 16 CPU seconds in the full night.
