Partly superseded by [packed-feed.md](packed-feed.md) for the codec, and by [feed-at-scale.md](feed-at-scale.md) for the size of groups.

# Storing and sending the feed by instrument

## Problem

On 131 one-core machines, the full night forwarded 193 GB for a feed of 6.2 GB: 31 copies. Publishers used 3,227 CPU seconds. A machine received, decoded twice, hashed three
times and sent itself as datagrams whole partitions, of which its strategies needed one instrument in eight. One machine in eight also received each whole slice, to forward it.

## The least that the machines need

This is computed from the message counts of a generated tape and the strategies of seed 7101, dealt in turn to the hosts. The cells are copies of the tape.

| Hosts | Their instruments | Those instruments' partitions | Leaders of groups of 8; of 32 |
|---|---|---|---|
| 98 | 13.3 | 22.1 | 13; 4 |
| 131 | 14.3 | 23.6 | 17; 5 |
| 300 | 16.8 | 27.0 | 38; 10 |

So 98 hosts need 13.3 + 1 copies instead of 22.1 + 13. The median host needs 9% of the tape, and the two with 500 instruments 58%. Those numbers hold while a strategy's paths share a machine.
Each path that moves to another machine adds up to one more copy of the strategy's instruments.

## Options

| Option | Decision |
|---|---|
| More partitions | Rejected again: session names and the ports of `lomond serve` depend on their number |
| The leader decodes, filters and encodes for each machine | Not built. It would encode 13 copies at 50 ns per message, and the journal would have no hash of what a machine gets |
| Every machine reads its partitions from the journal | Not built. The three replicas of a partition with news would send over ten copies of the tape, beside their commits |
| Each instrument's hash in the manifest | Not built. Every machine reads every manifest, which would grow from 7 to 40 KB |
| A columnar record for each instrument | Not built. [It was measured](feed-distribution.md#finer-partitions) at 14% more bytes, and each record builds six Huffman tables for 260 messages |
| **A section for each instrument, in a codec without tables** | Chosen |

A section's hash is seeded with the manifest's hash of the whole chunk, and so is the hash of the list of sections. That binds a section to its slice without a change to the manifest,
and shows a missing one. The hashes guard against defects, not against an attacker, as before.

The live host first gets these hashes from its publisher, and then the messages as packets. Its sessions number only the selected messages, so gap recovery is unchanged.
The messages come grouped by instrument, which is the order in which books are built anyway.

## The codec

Each message is a few deltas, each with its length in a unary prefix, so decoding a number is one load and two shifts. Prices and shares are divided by 100 where that is exact.
Rare types store the bytes that differ from the previous message of their type. `feed_stages`, one run each on a loaded machine, in bytes and CPU nanoseconds per message:

| Tape | Columnar: bytes; encode; decode | Sections: bytes; encode; decode in key order; by instrument |
|---|---|---|
| Generated, 2,000 instruments, 8 M messages | 8.28; 51; 35 | 8.50; 49; 40; 27 |
| Nasdaq 2019-12-30 midday, 3 symbols | 7.03; 41; 41 | 6.93; 41; 29; 32 |
| Nasdaq 2019-12-30 premarket, 13 symbols | 7.39; 50; 48 | 7.01; 49; 34; 26 |

The two are equal within the noise, so sections replace columns everywhere, and only the columnar decoder stays. The bytes include the merge order, which is not forwarded.

## The tree

Groups have 32 publishers instead of 8, and the root is always in the first group. With a rotating root, every publisher held connections to all the feed's replicas: 498 on one replica at 250 machines.

## Datagrams

[feed-recovery.md](feed-recovery.md#batching) ruled out `UDP_SEGMENT`, because MoldUDP64 packets differ in size. Between a publisher and a host on one machine they are now padded with zeros, and 44 cross
the kernel as one buffer. Injected loss still takes single packets of at most 1,472 bytes. Engines, whose packets outside clients read, do not pad.

## Each change alone

`bench/namespace_night.py --no-orders --no-kills`, with 16 M messages, 2 M live orders and slices of 524,288. CPU seconds vary by about 15% on that shared machine.

| Change | Setting | Without | With |
|---|---|---|---|
| Sections | 24 workers, 72 strategies: datagrams | 1,024,000 | 647,000 |
| Sections and groups of 32 | The same: MB sent by all machines, of which the sequencer sent 415 | 1,329 | 991 |
| Segmented datagrams | 6 workers, 40 strategies, two alternating runs: CPU seconds of the publishers | 4.3, 3.9 | 2.3, 2.4 |
| | Of the live hosts, less those of the `sim` hosts | 1.1, 1.1 | 0.6, 0.7 |

[host-cost.md](../measurements/host-cost.md) has all three on separate machines: 42% fewer forwarded bytes, and 53% less CPU time in publishers.

**Wrong guess:** that the feed was most of the hosts' 10,859 CPU seconds. All of the above saves them a ninth; the same page shows where the rest goes.

## Not built

- A leader fetches the whole slice, although its group needs about 60% of it.
