Partly superseded by [feed-by-instrument.md](feed-by-instrument.md) for what is sent and the size of groups, and by [independent-hosts.md](independent-hosts.md) for the window and the sequencer's pace.

# Distributing the feed to many small machines

## Problem

At 25c739a, 2% of the news night without any order took 62 s on 36 one-core machines and 89 s on 132. One engine sent every copy of a busy instrument, as
1,500-byte packets that each cost 100 to 200 us at both ends. The `sim` and `replay` hosts read two more copies from the journal. Each machine followed the
manifests about eight times, and exchanged credits with up to 40 engines and windows with the coordinator for every slice.

## Roofline

118 hosts with the news mix subscribe to 35 copies of the tape. That is 17 GB and 12 M datagrams as ITCH, but 4.5 GB as the journal's columnar records, which
need only one message per machine and slice. A byte costs those machines about 25 ns of their core at each end. Evenly spread, a worker thus needs 2 s.
Two machines have floors that no distribution removes: the sequencer's, and that of a strategy with 500 instruments, which receives nearly the whole tape.

## Options

| Option | Decision |
|---|---|
| Several engines send a busy partition's packets, or receivers forward the packets | Not built. Balanced, the 12 M datagrams still cost each worker 30 s |
| Compressed chunks from one publisher per partition, with more for busy ones | Not built. A machine would hear from about 25 senders per slice, and the split would need sizes and subscriptions in advance |
| Each machine reads the journal once | Measured |
| Several publishers per slice, which each read the journal and serve a group (7fd632d, removed in b4afa9d) | Measured |
| **Those publishers forward the slice along a tree** | Chosen |

All three measured designs put the MoldUDP64 sender on the subscriber's machine. The last two divide the work by *time* instead of by instrument: a group's members take
turns as the sender of a whole slice. That needs no plan, no knowledge of others' subscriptions and no rebalancing, and a busy instrument cannot disturb it.

Publishers pull. A request names a committed slice, so it has a meaningful deadline, and the journal is the alternative to any parent. No membership protocol is needed.
The manifests still come from the journal, once per machine, so the hash of a chunk never travels with it between machines.

These are single runs of `bench/namespace_night.py --workers 28 --mtu 60000 --shape news --scale 0.01 --seed 7 --no-kills --no-orders`, with all namespaces on eight shared
cores. Their times mean little. About 700,000 of the packets are to or from the replicas, mostly for 74,000 commits.

| Design | MB sent | Packets | MB from the three replicas | MB from a worker: mean; most |
|---|---|---|---|---|
| 25c739a | 9,085 | 3,961,000 | Over 3,600 | |
| Each machine reads the journal once | 2,062 | 896,000 | 1,621 | 6; 10 |
| Several publishers | 2,155 | 893,000 | 884 | 35; 42 |
| **Tree** | 2,148 | 905,000 | 651 | 43; 52 |

On 132 separate one-core machines, at scale 0.02, the tree took 34 and 27 s at faa9d35, several publishers 28 s, and the tree with a window of 24 slices 28 s. The
tree sent 6.7 GB. The sequencer's machine was saturated, by sending 620 MB to the replicas, so those times do not separate the options. The tree stays because
the replicas' share does not grow with the machine count. The window stays at 6 slices.

## Each further change alone

| Change | Without | With |
|---|---|---|
| The coordinator coalesces windows and reports that no node waits for, and sends gateways only the clock | 26,094 windows; 6,743 reports | 6,866; 1,991 |
| Groups of 8 instead of 12: the busiest of 100 simulated senders against the mean, in each eighth of 96 slices | 2.1 to 2.4 | At most 2 |
| A late starter outside `live` takes its snapshot from its host's books, not from the journal: MB received by its machine (two builds, with other changes) | 1,018 | 148 |

Three changes were not measured alone. The root reads one record of each partition with one request per group. The sequencer sends a slice's records together, instead of
a packet for each. It also encodes the next slice while a commit is in flight, even on one core.

The sequencer used to write five slices a second beyond its lead. On small machines `sim` then ran hundreds of slices ahead of `live`, further than any cache reaches. It now
slows to 100,000 messages a second.

## Finer partitions

This is computed from 8 M messages of the news night, with the strategies dealt in turn to 118 hosts. Each cell is for slices of 131,072; 524,288 messages.

| Partitions | Copies received | Stored bytes per message | Bytes sent per tape message | Chunks in a manifest |
|---|---|---|---|---|
| **256** | 35.0 | 8.5; 7.8 | 281; 266 | 255 |
| 1,024 | 22.5 | 9.9; 8.3 | 182; 169 | 1,020 |
| 2,048, one per instrument | 19.9 | 10.5; 8.9 | 158; 148 | 1,990 |

Per-instrument subscriptions would save 44% of the workers' bytes, but the median worker is already 85% idle. They would add 13 to 23% to the bytes of the sequencer, which is the
limit, and multiply its records by eight. They would also change the stored format, and the session names and ports of `lomond serve`. They were not built.

## What remains

- The workers' sending is even, but the sequencer's machine sent 12 times the mean of all machines on the cluster. Even one copy of the tape is about three times that mean.
- The machine of the widest strategy is next, with 17 CPU seconds. Its profile is flat. For 8 M messages its publisher, hosts and workers took 5.7, 5.2 and 4.6 s with slices of
  131,072, 262,144 and 524,288 messages. About a fifth is the kernel's work for loopback datagrams. Segmentation offload needs datagrams of equal size, so it was not tried.
- The replicas' remaining bytes peak at the end of the run, while the verdicts are computed.
- A limit of 256 KiB on each forwarding socket should keep the feed from queueing ahead of steps. Its effect on their latency was not measured.

**Wrong guess:** that less CPU time for the codec is always worth a few bytes; see [feed-compression.md](feed-compression.md#small-columns).
